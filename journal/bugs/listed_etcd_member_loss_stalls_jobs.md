# The loss of the only listed member of an external etcd stopped jobs

**Found by** the tester of the operator's fixes, a model, in a fix that was not released.

**Symptom.** No product completed for 10 s, and then all sharings were deleted.

**Cause.** [The check for a restart](rollback_keeps_sharings.md) read start times only at the configured URLs.

**Fix.** It reads those of all members that the router fails over to.

**Test.** `test_failover_within_an_external_etcd_keeps_the_sharings` in `tests/deploy/test_rollback_limits.py`.
