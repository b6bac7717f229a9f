# resubmission_misses_overwrite

**Found by** the core tester, a model.

**How it showed.** After a matrix was replaced, a lagging coordinator acknowledged an existing job under that name, whose product was that of the old matrix.

**Cause.** The name was read from the mirror. Another new job made the transaction a write, which did not synchronize.

**Fix.** Every writing request [synchronizes first](revoked_client_writes_after_outage.md).

**Test.** `test_lagging_coordinator_does_not_acknowledge_*` in `tests/api/test_submission_outcome.py`.
