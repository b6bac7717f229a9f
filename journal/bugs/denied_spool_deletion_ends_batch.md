# denied_spool_deletion_ends_batch

**Found by** a tester of the batch fixes, a model. Version 0.2.0 has it too.

**How it showed.** Without `s3:DeleteObject`, a CSV batch ended after its first outputs, and no rerun advanced.

**Cause.** Unlike the ledger, the spool treated a denied deletion as an error.

**Fix.** The denial is ignored. With such a credential the spool stays in the output directory.

**Test.** `tests/cli/test_batch_arbitration.py`: `test_text_outputs_need_no_permission_to_delete`.
