# restored_registry_misses_renewed_certificate

**Found by** a tester, a model, at 8e9fecd. **Open.**

**Symptom.** From a cluster directory that was copied before `credential renew`, `credential revoke` reports success, and the renewed client keeps its access.

**Cause.** A renewal has a new serial, and a revocation covers only the registry's serials.

**Fix.** None was built. A renewal that keeps the serial would no longer undo a revocation by serial, which is the recovery from [a mistaken one](stopped_serial_skips_revocation_check.md). Revoking by name would change every check of a certificate.

**Test.** An expected failure in `tests/deploy/test_registry_limits.py`.
