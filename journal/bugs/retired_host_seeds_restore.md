# A retired, revoked etcd host became the seed of a restore

**Found by** the tester of the storage fixes, a model.

**Symptom.** A retired machine booted again. At the next start with empty directories it revived its old log, and the
cluster did not serve.

**Cause.** The port of a waiting member checked no revocation. The fix of `added_hosts_split_cluster` made the members
follow any unlisted caller with a better log.

**Fix.** An unlisted caller with a revoked certificate is refused, so it is neither followed nor elected. A listed one
still takes part, because a cold start waits for its log until it is retired.

**Test.** `tests/metadata/test_etcd_election.py::test_revoked_host_that_nobody_lists_takes_no_part`.
