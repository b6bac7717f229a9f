# One repeated revocation stopped a restored cluster of two

**Found by** the tester of the operator's tools, a model.

**Symptom.** A worker returned the revocation, and neither a restart nor `recover` helped.

**Cause.** The checks of the quorum, and of two remaining coordinators, applied only to several revocations.

**Fix.** They apply to one too, from a worker, a file or the registry.

**Cost.** That coordinator [can serve again](etcd_restore_readmits_revoked_coordinators.md) until it is retired.

**Test.** `test_cluster_of_two_takes_no_repeated_revocation` in `tests/deploy/test_coordinator_revocation.py`.
