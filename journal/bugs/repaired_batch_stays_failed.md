# repaired_batch_stays_failed

**Found by** a tester (a model).

**How it showed.** A failed batch stayed unresolved after its rerun, if the outputs had been deleted, if the rerun had other parts, or if it had a `consumer` (K30).

**Cause.** Only ledger IDs were compared, and each of those reruns has a new ledger.

**Fix.** A batch is also resolved by a run that starts later with the same destination: the host and the resolved output directory, or its URL. The host keeps two sites with one path apart. For a consumer's destination, see [consumer_batch_resolves_other_cohort](consumer_batch_resolves_other_cohort.md).

**Test.** `tests/cli/test_batch_identity.py`: `test_repair_with_a_new_ledger_resolves_a_batch`.
