# `worker reconcile` revoked a token that was created while it ran

**Found by** the tester of the operator's tools, a model, in 0.4.0.

**Symptom.** The new machine exited with "certificate ... is revoked".

**Cause.** The command judged the keys, waited up to 10 s for workers to reconnect, and then revoked by name.

**Fix.** It judges the keys after its waits. A token from the time of its last two requests can still be revoked, and needs another.

**Test.** `test_reconcile_keeps_a_token_that_is_created_while_it_runs` in `tests/deploy/test_worker_names.py`.
