# `coordinator recover` discarded a running member's newer log

**Found by** the storage tester, a model.

**Symptom.** With a log of 49 MB, the recovery used a lagging member's log, and the running member deleted its own.

**Cause.** A member parsed its log before it opened its port. After 3 s it counted as unreachable, and was omitted.

**Fix.** The port opens first, and answers 503, which peers count as running. It stays open during the restart delay and
while the seed commits its log. That alone leaves the moments in which etcd starts, so the request also names the
members that it reached (see `recover_seed_crash_loses_writes.md`).

**Same mistake.** The seed's second parse with a closed port gave two seeds. It is fixed by the same changes.

**Tests.** `tests/metadata/test_etcd_election.py::test_forced_recovery_waits_for_a_member_that_parses_its_log`.
