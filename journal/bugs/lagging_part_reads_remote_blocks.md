# A lagging part's blocks went to other machines, where it read them slowly

**Found by** a model, in [the night on real machines](../where-the-time-goes.md) (K68).

**Symptom.** After the power cut most products crossed a link, which cost 2.8 GB a job over the night. The restarted part fell 17 jobs behind.

**Cause.** Its blocks were the most urgent, so every free shard took one. Nothing limited them to what the client could read.

**Fix.** [One rule for locality](../locality.md#a-part-that-falls-behind): segments move first, and remote blocks follow the client's reads.

**Tests.** `test_lagging_part_that_reads_remote_blocks_slowly_is_no_slower_than_its_machine_alone` and `test_part_that_is_far_behind_leaves_early_cells_to_the_others` in `tests/scheduling/test_locality.py`,
and `test_machine_that_is_behind_gets_no_segment` in `tests/scheduling/test_balancing.py`.
