# consumer_hash_skips_source_rows

**Found by** the tester of the batch fixes, a model.

**How it showed.** An unnamed `consumer` batch scored the second pass of a source that generated other integers each time. No release had it.

**Cause.** The fix of [unnamed_repair_stays_unresolved](unnamed_repair_stays_unresolved.md) hashed every source but a function.

**Fix.** Only lists, and objects that NumPy can convert, are hashed.

**Test.** `tests/cli/test_batch_versions.py`: `test_unnamed_consumer_batch_reads_a_generated_source_once`.
