# waiting_run_trusts_old_ledger

**Found by** the tester of the batch fixes, a model.

**How it showed.** A run that was admitted after waiting for another said "already complete" of that run's scores.

**Cause.** It had checked the outputs before its admission.

**Fix.** If it has waited, or the ledger has new records of its products, it opens the ledger and checks the outputs again.

**Test.** `tests/cli/test_batch_arbitration.py`: `test_outputs_are_checked_again_after_another_run`.
