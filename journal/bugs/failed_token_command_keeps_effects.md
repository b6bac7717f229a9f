# A failed `worker token --profile` kept its effects

**Found by** the tester of the fleet, a model, in 0.4.0.

**Symptom.** It printed no token, but had revoked a running worker, or used up the limit.

**Cause.** It committed one token at a time, and checked each name only then.

**Fix.** It checks all names first, and revokes its tokens after a failure. A key that one of them has replaced stays revoked.

**Test.** `test_failed_token_command_revokes_no_worker_and_uses_up_no_limit` in `tests/deploy/test_provisioner.py`.
