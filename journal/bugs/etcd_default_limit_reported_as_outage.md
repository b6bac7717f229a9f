# etcd's default transaction limit looked like an outage

**Found by** the tester who checked the code against other projects' documents and reports, a model.

**Symptom.** With an external etcd's default `--max-txn-ops`, a submission of 130 jobs failed after 30 s of retries, with advice to check the coordinators.

**Cause.** Nothing checked the setting.

**Fix.** A starting coordinator sends each member a read-only transaction of the maximum length, and exits with the option's name if it is refused.

**Same mistake.** An error about `--max-request-bytes` now names that option. It is not checked at the start, because only very large records need it, and it still counts as retryable.
Auto-compaction is not checked: etcd's API does not report it. etcd 3.4.17 to 3.4.20 and 3.5.3 to 3.5.5 were accepted, although they can lose writes in a crash (etcd's issue 14370 and pull request 14685). They are now refused.

**Tests.** `test_default_transaction_limit_is_named` and `test_default_request_limit_is_named` in `tests/metadata/test_etcd_diagnosis.py`, and `tests/metadata/test_etcd_versions.py`.
