# Repeated failed joins kept every lease alive

**Found by** reading the code, by a model, and reproduced on three hosted etcd members.

**Symptom.** A joining etcd was killed just after it answered, 14 times in 60 s. The leadership moved 13 times, and an abandoned lease of 16 s never expired. No write failed or was lost.
Under a large load, that lease ends a frozen coordinator's registration.

**Cause.** Since [the fix for a damaged leader](hidden_deletion_blocks_joins.md), any error in `verify_copy` moved the leadership. A new leader renews all leases, and a join is retried every 5 s.

**Fix.** A joining member moves the leadership at most once in 60 s. The same run then had one transfer, and leases expired after 17 to 18 s.
The error cannot decide, because damage and a local fault both end the learner.

**Cost.** If the new leader's database is damaged too, the join takes up to 60 s longer. A failed transfer does not count, and a restart of the coordinator resets the interval.

**Second find.** A tester, a model, read that `replace_leader` also returned normally without a transfer: with no leader, a changed one, or no other voter that answers. That started the interval.
It now returns whether it transferred, and only then does the interval start. A request that times out [counts too](slow_transfers_bypass_limit.md).

**Tests.** `test_repeated_verification_failures_move_the_leadership_once` and the two that follow it in `tests/metadata/test_etcd_damage.py`.
