# exclusion_views_stall_coordinator

**Found by** a tester, a model, at 1d95867.

**Symptom.** With 9,300 revocations and 930 exclusions, `worker forget --offline` failed, children exited 7 times, and the main process reached 2,256 MiB.

**Cause.** [The fix for revocations](revocation_views_crash_shards.md) left one view for each exclusion record.

**Fix.** It covers exclusions too. In one run of the tester's script, no child exited, and the main process reached 239 MiB.

**Test.** `tests/coordinator/test_cluster_views.py`.
