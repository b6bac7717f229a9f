# A start on the former store deleted a restored matrix

**Found by** a tester, a model. [The deletion records](../chunk-deletion.md) caused it.

**Symptom.** A matrix was deleted by mistake, and restored from a backup into an empty store. The operator brought the former store back for a while, and returned to the new one. That listed the matrix, but its files were gone.

**Cause.** When the former store returned, the coordinator forgot that the store which it had just left was now the absent one. The former store's old deletion then counted as proof against files that were written after it.

**Fix.** The returned store gets the files that it references. The others are preserved for the store that was left, whose checkpoint is saved as the absent one.

**Cost.** An upload or a deletion that was unfinished when the former store was left stays preserved until an operator releases it. The status reports it.

**Test.** `test_deletion_in_the_former_store_spares_a_matrix_restored_on_the_present_one` in `tests/coordinator/test_disk_faults.py`.
