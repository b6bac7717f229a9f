# leader_without_data_links_blocks_masks

**Found by** the core tester, a model.

**How it showed.** With `entropy_device`, a leader that reached none of its peers' data ports let every job that needed masks fail at its deadline.

**Cause.** Only the leader's main process stores masks, and only shards monitored their peers.

**Fix.** While it stores masks, the leader runs the same monitor, and resigns if it reaches no peer. If all coordinators have that fault, each resigns at most every 15 s.

**Test.** `test_leader_that_stores_masks_resigns_once_it_reaches_no_peer` in `tests/coordinator/test_partial_partitions.py`.
