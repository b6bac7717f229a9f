# An empty store deleted every chunk (K22), and a corrupt log record passed for a torn tail (K23)

**Found by** earlier reviews, by reading. The storage tester, a model, reproduced both.

**Symptom.** K22: one start without `metadata.sqlite` deleted all chunk files. K23: with one flipped bit in the only
current log, a cold start succeeded without a confirmed job.

**Cause.** Nothing tied a chunk directory to its store. Any invalid record in the last log file ended the log.

**Fix.** K22: the chunk directory saves a checkpoint of the store. A start on a store that lacks it preserves all files until an operator releases them. Refusing to start was rejected: it would block the restore of an old
etcd, and a coordinator that returns after a restore. An expiry was rejected as no proof. The checkpoint lags by up to
0.25 s, and a coordinator that was down cannot know of later writes, so a rollback of only those is not noticed. It
costs up to four small synced writes a second under load.

K23: a record is torn only if it passes the end of the file or holds a zeroed sector. A damaged log never leads, and the
others continue without a command only if a majority has readable logs.

**Same mistake.** A corrupt length could reach the zeroed space after the log, so both stored lengths of a record are
compared. A sector that the disk zeroes later still looks torn, as it does to etcd; that loses a write only together
with a second fault. Two recoveries with no common member are still ordered by their clocks: they share nothing else.
K21 needs two lost disks, and is outside the promises.

**Tests.** `test_start_on_another_store_deletes_no_chunk` in `tests/coordinator/test_disk_faults.py`,
`tests/metadata/test_etcd_log.py`, and `test_unreadable_log_is_given_up_only_for_a_majority_or_on_command` in
`tests/metadata/test_etcd_election.py`.
