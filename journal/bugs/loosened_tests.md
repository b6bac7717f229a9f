# loosened_tests

**Found by** a model that read the journal and the history (K31 to K36).

| ID | state |
|---|---|
| K31 | See [slow_links_miss_2x](slow_links_miss_2x.md). |
| K32 | Two users now upload, submit, read and delete through the three rollback faults. The checker excuses only the loss of a write between the saved state and the rollback, and jobs that return must end and be exact. Nine rollbacks under 1,095 reads showed no violation. The usual users still wait, since their listings are checked against every earlier write. Reinstatements and uploads wait while a cluster awaits its restore, which rightly refuses the former and is rightly refused after the latter. One run on two busy cores then logged a sharing over 2 s after a rollback. Its record was not kept. In 18 more rollbacks no share was late; with only pauses as worker faults, 6 of 16 had late shares, by up to 1.65 s. A pause lasts up to 4 s, so a paused worker's 2 s now start when it resumes. A run of the suite then failed because the checker did not excuse "not found" from a cluster that awaited its restore. A tester read these changes, and found the allowance for a coordinator's write-back of a reinstatement too wide: it now needs a rollback that lost one. Tests: `tests/audit/test_rollback_checks.py` and `test_share_checks.py`. |
| K33 | Restored. The test again expects exactly two `renew` events. It failed when both runs fell into one second, where the second renewal changes nothing, so each run now starts in a new second. |
| K34 | Unchanged. It follows the default tolerance of the interface, and was reviewed when it was made. |
| K35 | The test of parts also runs with the default window of 3. 19bfd43 was read: it replaced one exact list of recipients by two, after the rule that the old one tested was removed. The others were reviewed when they were made. |
| K36 | **Open.** The long runs of the audit belong after the last fix. So far every promise held under 228 faults at bde823f, and under 112 rollbacks with the new users at ac6857b, all with three coordinators on a busy machine. |

A model that wrote none of them read the later changes of tests. Two lost cases are back: the repair of in-memory weights, as an expected failure, and
the failover of an external etcd whose members are all listed. Two remain looser. `test_running_jobs_that_lack_workers_block_no_job_with_a_public_input` repeats its stall report
for silent workers, since that preemption now waits first. For disconnected ones it is as strict as before. The test of integer codes no longer has a coordinate named `rank`, which labels nothing now.

Another model read two more changes. Each was stricter in one respect, and looser in another. The test of the recovery's reserve again checks that no stray file remains.
`test_failed_addition_of_a_coordinator_frees_its_address_while_the_cause_remains` again retries a failed addition at the same address, with the obstacle still present.
The old retry succeeded only because the first attempt had used up the name whose directory holds the obstacle. That [was a bug](full_cluster_directory_uses_name.md), so the same command must now fail again
and change no setting, and the retry that must succeed has `--name`.

A model that wrote neither read 716b84c and 0d01be8. The tests of the former check that a later job gets all its pieces, not that it preempts, and fail without the fix; they lacked a shard whose memory is full, which is now an expected failure.
In the latter, the test of argsorts is stricter, and that of `input_features` is looser: it demanded aligned scores and now demands a refusal, so it still excludes wrong scores, but no test demands the alignment.
