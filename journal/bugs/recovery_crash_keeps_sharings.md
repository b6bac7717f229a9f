# Sharings survived a cold start whose seed hung

**Found by** the operator tester, a model.

**Symptom.** The seed's main process hung after it had started etcd. The others joined, and the old sharings stayed in
use.

**Cause.** Only the seed deleted them, and nothing waited for that.

**Fix.** A member that joins a single voter deletes them too, before its promotion admits clients. The cost is new masks
after each rejoin in a cluster of two members.

**Tests.** `tests/metadata/test_etcd_damage.py::test_second_voter_deletes_the_sharings_that_the_seed_has_left`.
