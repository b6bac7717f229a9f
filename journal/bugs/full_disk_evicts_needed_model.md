# A disk 67 MB too small sent whole models again

**Found by** a model that traced the 260 GB of repeated models in [the night](../where-the-time-goes.md).

**Symptom.** While one part lagged, four cohorts and 40 models were alive: 16,356 MB of shares, for a disk that holds 16,267. Each worker evicted a model, got it again, and evicted the next.

**Cause.** The shares fitted the worker, whose memory holds another 2,930 MB. But the cache wrote every older share to disk, whatever file that evicted.

**Fix.** While the disk is full, up to an eighth of the memory holds unwritten shares before a file is evicted. The memory evicts shares that are on disk first, so those stay.

| Simulated at a twelfth of the size: five cohorts, one part stalled for 73 jobs | Shares lost by 23 workers | Share GB a job | End, s |
|---|---|---|---|
| Before | 120 | 0.290 | 1,696 |
| The paced lookahead counts every input that was sent for a running job, and few lacking workers get no wave | 150 | 0.276 | 1,735 |
| **The overflow stays in memory** | 0 | 0.244 | 1,842 |

The fix gained no time there. The stalled part ended alone, over 600 s after the others, at the rate of its remote reads. That tail, which [the rules of locality](../locality.md) address, set the end.

**Wrong guess: that the lookahead could prevent it.** With that bound the run was identical until the first eviction. The last stripes of a cohort are ordered by the near lookahead, 21 jobs before their use.
Bounding that too would delay them by 70 s, after which the leading parts need them, and it would leave the workers idle. Only stopping those parts would avoid the overflow.

**Not built.** Deleting the disk's copies of shares that are also in memory would add half of the memory. But a disk that is full of old batches' shares would then rewrite its newest ones without end.
The eviction order is unchanged: a batch sweeps its models in alternating directions, so the least recently used one is needed last.

**Cost.** A worker with a full disk has up to an eighth less memory for reading ahead, and loses those shares at a restart.

**Test.** `test_an_eighth_of_the_memory_holds_what_the_disk_cannot` in `tests/worker/test_share_cache_policy.py`.
