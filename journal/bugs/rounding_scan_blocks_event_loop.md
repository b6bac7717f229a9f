# The check of a rounded job froze its coordinator

**Found by** a tester, a model, on 0.4.0.

**Symptom.** With 12 million features, the coordinator answered no request for 13 s, and lost its leadership.

**Cause.** The scan of the rows called `np.unique` and `np.searchsorted` on all inner indexes, on the event loop.

**Fix.** A mask replaces the first, and the second runs on a thread. The longest wait in the same case is now 0.3 s.

**Open.** The scan still takes 8 bytes for each row of the features, outside any budget. That has no test.

**Test.** `test_scan_sorts_no_inner_indexes_on_the_event_loop` in `tests/client/test_limits_and_races.py`.
