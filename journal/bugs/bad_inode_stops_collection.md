# bad_inode_stops_collection

**Found by** a tester, a model, at 81bf8f5.

**Symptom.** One inode of an ext4 image was cleared. Its chunk was not repaired although the status was healthy, and after its matrix was deleted, that coordinator deleted no other file.

**Cause.** An error of `stat` failed the whole batch of the inventory or the collector, and the scrub never reported the copy.

**Fix.** Such a file is logged and counts as absent, in `stat`, in deletions and in the sweep of temporary files. Repair then hands the chunk on.

**Test.** `test_file_with_a_bad_inode_blocks_neither_repair_nor_collection` in `tests/coordinator/test_disk_faults.py`.
