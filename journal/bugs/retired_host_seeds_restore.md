# A retired, revoked etcd host became the seed of a restore

**Found by** the tester of the storage fixes, a model.

**Symptom.** A retired machine booted again. At the next start with empty directories it revived its old log, and the
cluster did not serve.

**Cause.** The port of a waiting member checked no revocation. The fix of `added_hosts_split_cluster` made the members
follow any unlisted caller with a better log.

**Fix.** A caller with a revoked certificate is refused, so it is neither followed nor elected.

**Same mistake.** A revoked member that is still listed could be elected too, and nobody could join it: its log now
counts as unreadable. Unlisted callers counted in the majority that chooses between two clusters, and no longer do. Both
were shown with real elections and made-up logs.

**Tests.** The tests of revoked and unlisted hosts in `tests/metadata/test_etcd_election.py`.
