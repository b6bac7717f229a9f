# A load balancer before a healthy external etcd cost all sharings

**Found by** the tester of the operator's fixes, a model, in a fix that was not released.

**Symptom.** All sharings were deleted every 20 to 30 s, with no fault.

**Cause.** [The check for a restart](rollback_keeps_sharings.md) kept start times by URL, so another member's answer looked like a restart.

**Fix.** It keeps them by the member ID on the same page. An unknown member proves neither a restart nor continuity.

**Limit.** If members are reachable only through the balancer, an ended watch or one member's restart can still delete the sharings.

**Test.** `test_load_balancer_before_an_external_etcd_keeps_the_sharings` in `tests/deploy/test_rollback_limits.py`.
