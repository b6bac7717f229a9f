# A worker that lost power after its join could not start

**Found by** reading the code, by a model.

**Symptom.** Not seen. `certificate.pem` marks a finished join and was fsynced, and `worker.toml` was not, so the worker
could neither start nor join.

**Cause.** The configuration was written without an fsync.

**Fix.** It and its directories are fsynced before the certificate is written.

**Test.** `test_join_makes_the_configuration_durable_before_the_certificate` in `tests/deploy/test_fleet_changes.py`.
