# An upload with a lost chunk was reported as a refused credential

**Found by** the tester of the core, a model, in 0.4.0.

**Symptom.** HTTP 410 gave the permanent kind `ACCESS_DENIED`, although the same call then succeeded.

**Cause.** 403 and 410 shared a branch of the transport.

**Fix.** 410 is transient.

**Test.** `test_lost_chunk_of_an_upload_is_a_transient_failure` in `tests/deploy/test_access_changes.py`.
