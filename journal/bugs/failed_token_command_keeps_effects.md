# A failed `worker token --profile` kept its effects

**Found by** the tester of the fleet, a model, in 0.4.0.

**Symptom.** It printed no token, but had revoked a running worker, or used up the limit.

**Cause.** It committed one token at a time, and checked each name only then.

**Fix.** It checks all names first, and prints the tokens that precede a failure. The first fix revoked them instead, which left a replaced worker without any (`token_over_limit_revokes_running_worker`, found by a tester of the fix, a model).

**Test.** `test_failed_token_command_loses_no_token` in `tests/deploy/test_provisioner.py`.
