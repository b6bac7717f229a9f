# Workers evicted models that were still being dealt

**Found by** a model, in the simulated night with one coordinator at half speed. One run with the earlier rule for locality lost no share.

**Symptom.** In the first cohort, 45 workers lost 37 shares, and each read models from its disk again.

**Cause.** Six parts keep six or seven models pinned, and four more were in transit. A worker's memory holds nine.

**Fix.** No new dealt side b is ordered while those in use and the shares in transit would exceed 0.9 of that memory.
No share was lost, and 60 jobs took 488 s against 496. On equal machines they took 453 s against 449, with one seed each.
The first version also counted a share that one silent worker never took, which blocked all later models. Another model found and fixed that.

**Tests.** `test_new_dealt_side_b_waits_while_those_in_use_and_in_transit_fill_the_memory` and `test_a_worker_that_takes_no_share_delays_no_dealt_side_b`.
