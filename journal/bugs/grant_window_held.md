# One worker stopped all large pieces on a shard

**Found by** the workers tester, a model.

**Symptom.** A worker that sent only a piece's header, and reconnected with a new instance ID, made jobs miss their deadlines.

**Cause.** Laggards were kept by session key, which contains the worker's own instance ID, and a grant outlived its connection.

**Fix.** Laggards are kept by certificate name. A closed connection ends its grants and offers, and makes its worker a laggard
if it had a grant. Only a piece that is tested clears that: a duplicate does not. An honest restart costs nothing, since a
laggard is still granted.

**Same mistake.** The scheduler's own state by session key is covered by `reconnect_refetch`.

**Tests.** The last two in `tests/coordinator/test_grants.py`.
