# large_job_with_stored_masks_freezes_leaders

**Found by** a tester, a model, at 68faa7e.

**Symptom.** With `entropy_device` and shards of 64 MiB, a job of 400,000 x 1 by 1 x 20,000 blocked the leader, and each successor. No job ended for 230 s, even after a restart.

**Cause.** `count_mask_bytes` computed each sharing's position, which scans all stripes. That is quadratic, and runs on the event loop.

**Fix.** It sums only the sizes. In the tester's script, a later job now ends at once, and no leader is deposed.

**Unchanged.** `store_masks` still scans the stripes once for each sharing, but yields in between, and writes a chunk each time.

**Test.** `tests/coordinator/test_stored_mask_sizes.py`.
