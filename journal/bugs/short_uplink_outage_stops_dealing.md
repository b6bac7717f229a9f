# An uplink outage of 5 s stopped a shard's dealing for a minute

**Found by** a tester of the [limits on a dealing's waits](../dealing-deadlines.md), a model. That change caused it, and no release had it.

**Symptom.** After one outage, 9 of 12 cohorts were sent directly, and the grid took 66 s instead of 42. The tester's second run passed, so one passing run proves little. The state machine shows it every time.

**Cause.** A dealer that left a dealing paused for ten times the dealing's age. That included the outage, in which every dealer was backpressured.

**Fix.** The limit on slow dealers, and their pause, count only from when at least half of the dealers were writable again. The tester's grid now deals every cohort, and takes 49 s with the outage.

**Same mistake.** A stall of the shard's process, and a missing lease, were already left out of the recipients' limits.

**Cost.** If over half of the dealers are slow, none pauses, and each tile can wait for them again.

**Test.** `test_an_outage_of_the_shards_link_pauses_no_dealer` in `tests/dealing/test_faults.py`.
