# An excluded worker kept its shares

**Found by** the workers tester, a model.

**Symptom.** An honest worker that an operator had excluded kept all its share files after the matrices were deleted and
the sharings had expired. Whoever got its disk got the shares.

**Cause.** `Forget` goes only to the scheduler's fleet, which an excluded worker has left.

**Fix.** The `Refusal` of an exclusion or a revocation has `deletes_shares`, and the worker drops its whole cache. A
refusal for a duplicate credential or an old protocol does not, since another process may use the directory. A reinstated
worker downloads its shares again, at its old point, so T is unaffected.

**Same mistake.** A worker whose certificate expires, while it runs or before it starts, deletes its files as it exits.

**Tests.** `tests/cluster/test_departing_workers.py`.
