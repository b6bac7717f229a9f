# ledger_merge_admits_second_run

**Found by** the tester of the batch fixes, a model.

**How it showed.** Of four runs that started together in an object store, two ran at once.

**Cause.** A finishing run merged the ledger's files while a waiting run read them. The unreadable store counted as empty, so a live run was taken for a clone's.

**Fix.** That read lists the files again after a merge, and raises the error of a failed request.

**Test.** `tests/cli/test_batch_arbitration.py`: `test_run_is_found_while_its_ledger_is_merged`.
