# A start on an old store deleted blocks of a confirmed product

**Found by** the tester of the storage fixes, a model.

**Symptom.** The old store had the job as running, failed it for its deadline, and collected 30 of 106 chunks.

**Cause.** The first fix of K22 preserved only unreferenced files, and released one at its first reference.

**Fix.** All files are preserved, whatever the unknown store does. The checkpoint of the absent store is saved too, so
that its return releases the files that it references. The cost is that after an intended rollback, deleted data stays
on disk until the operator releases the list, as the status asks.

**Test.** `tests/coordinator/test_disk_faults.py::test_start_on_another_store_deletes_no_chunk`.
