# repaired_batch_stays_failed

**Found by** a tester (a model).

**How it showed.** A failed batch stayed unresolved after its rerun, if the outputs had been deleted, if the rerun had other parts, or if it had a `consumer` (K30).

**Cause.** Only ledger IDs were compared, and each of those reruns has a new ledger.

**Fix.** A batch is also resolved by a run that starts later with the same destination: the host and the resolved output directory, or its URL. A consumer's destination is the batch's name and input directories, or else its input names. The host keeps two sites with one path apart. Two unnamed in-memory batches with a consumer and equal input names cannot be told from a repair.

**Test.** `tests/cli/test_batch_identity.py`: `test_repair_with_a_new_ledger_resolves_a_batch`.
