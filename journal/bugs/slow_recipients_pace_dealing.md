# With dealt shares, the whole fleet waited for a slow fifth

**Found by** the tester of the peer paths, a model.

**Symptom.** On the default policy, 4 of 20 workers had links of 1 MB/s. The other 16 exceeded R, yet 7 of 30 jobs missed their deadline of 60 s.

**Cause.** Four waits each assumed that at most a tenth is slow. A tile waited for nine tenths of the dealers, with a new timeout for each tile. A recipient asked spare dealers only for the last tenth.
A sealed dealing kept the dealers' memory for nine tenths of its recipients. And a cell raced no task until all but a tenth of its pieces had arrived.

**Fix.** [Each wait is limited by the direct path's time](../dealing-deadlines.md). A task is late once its worker lacks a share that others hold. The tester's grid now takes 28 s, and no job is late.

**Same mistake.** The last wait also delayed the direct path: 95 s against 23 in the simulator, and now 25. See also [unreported_dealings_block_shard](unreported_dealings_block_shard.md).

**Cost.** A late recipient gets its tiles twice. See the linked entry for a healthy fleet.

**Tests.** `tests/dealing/test_laggards.py`, and in `tests/dealing/test_faults.py` `test_dealers_that_have_delayed_a_dealing_return_after_a_pause` and `test_as_many_late_dealers_as_there_are_spares_cost_one_short_wait`.
