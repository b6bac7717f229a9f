# unnamed_repair_stays_unresolved

**Found by** the fixer of batches, a model, by reading.

**How it showed.** A failed `consumer` batch with features in memory and no `name` stays unresolved for a day after its repair (K30).

**Cause.** The repair and a batch of another cohort both have the same input names and other values.

**Open.** Equal names were taken for a repair, but that hid other cohorts' failures, which is worse. With a `name`, the repair is recognized.

**Test.** `tests/cli/test_batch_identity.py`: `test_repair_of_an_unnamed_batch_in_memory_resolves_it`, an expected failure.
