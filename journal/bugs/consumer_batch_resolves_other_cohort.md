# consumer_batch_resolves_other_cohort

**Found by** the tester of the batch fixes, a model.

**How it showed.** A `consumer` batch of one cohort removed the failure of another cohort in the same directory from the status.

**Cause.** The fix of [repaired_batch_stays_failed](repaired_batch_stays_failed.md) identified a consumer's batch by its inputs' directories, or by input names alone.

**Fix.** The key holds `pairs`, and each side's directory or its dict's entries. Without a `name` it also holds the host, and features in memory match no other run: see [unnamed_repair_stays_unresolved](unnamed_repair_stays_unresolved.md).

**Test.** `tests/cli/test_batch_identity.py`: `test_consumer_batch_of_other_products_leaves_a_failure_in_view`, `test_unnamed_batch_in_memory_leaves_the_failure_of_another_in_view`.
