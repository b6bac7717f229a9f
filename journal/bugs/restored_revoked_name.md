# Another cluster's revocation covered a valid worker's name

**Found by** the operator tester, a model.

**Symptom.** After a restore into a new cluster, `worker forget --offline` ended the exclusion of a valid worker.

**Cause.** A name counted as revoked if any revocation had it, also one of another authority.

**Fix.** It counts only if the certificate with which that worker last connected is revoked too. A restore keeps the
cluster's own record of a worker. The list, `reinstate` and `forget` share that test.

**Same mistake.** An old exclusion still applies to a new worker of that name. That is the safe side, it is listed with
its evidence, and `reinstate` ends it.

**Test.** `test_revocation_of_another_cluster_does_not_cover_a_worker_of_its_name` in `tests/deploy/test_access_merges.py`.
