# `recover` freed the reserve long before the start

**Found by** reading the code, by a model, and reproduced on a running cluster.

**Symptom.** `recover` ran on a stopped coordinator, another file took the freed space, and the recovery did not start within 60 s.

**Cause.** [Its fix](recover_fails_on_full_disk.md) deleted the whole reserve to write one small file.

**Fix.** It frees 1 MiB, and the rest only if the write still fails.

**Test.** `test_recovery_request_frees_only_the_space_that_it_needs` in `tests/metadata/test_etcd_operations.py`.
