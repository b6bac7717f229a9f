# An uplink outage of 5 s stopped a shard's dealing for a minute

**Found by** a tester of the [limits on a dealing's waits](../dealing-deadlines.md), a model. That change caused it, and no release had it.

**Symptom.** After one outage, 9 of 12 cohorts were sent directly, and the grid took 66 s instead of 42. Three of the tester's four runs were degraded, so one passing run proves little.

**Cause.** A dealer that left a dealing paused for ten times the dealing's age. That included the outage, in which every dealer was backpressured.

**Fix.** The limit on slow dealers, and their pause, count only from when at least half of the dealers were writable again. With one outage, one run of the tester's grid then dealt every cohort, in 49 s.

**Still open.** With three outages, one of two runs recovered, in 81 s. The other sent its last seven cohorts directly, in 72 s. 0.4.0 took 56 s, though without collecting.
It looks like the pause of all peer paths, which ends after 30 s, but I did not trace it. A recipient now gives up after about a second, and dealers whose tiles are held back look like a partition to it.
Ignoring such reports while the shard's connections are backpressured would also ignore a fleet in which most dealers are slow, so I did not build that.
`test_an_outage_that_holds_back_the_dealers_tiles_does_not_stop_dealing` is an expected failure.

**Same mistake.** A stall of the shard's process, and a missing lease, were already left out of the recipients' limits.

**Cost.** If over half of the dealers are slow, none pauses, and each tile can wait for them again.

**Test.** `test_an_outage_of_the_shards_link_pauses_no_dealer` in `tests/dealing/test_faults.py`.
