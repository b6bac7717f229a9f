# restore_finishes_with_single_copies

**Found by** a tester, a model, at 6b6c874. [The first fix](restore_misses_replaced_disks.md) left it.

**Symptom.** A coordinator was retired while a restore uploaded its chunks. The restore exited with 0 while 25 to 29 of 300 chunks had one copy, and the loss of one disk 3 s later took 9 or 10 matrices.

**Cause.** The evacuation may copy a chunk to its other holder, and the restore checked only for chunks with no copy.

**Fix.** Before it finishes, a restore waits until neither the status nor [the disks](restore_finishes_before_inventory.md) lack a copy. Uploading such chunks again was rejected, since that adds third copies.

After 30 s without progress, as with full disks, the cluster resumes, since it would otherwise stay suspended. The command then fails, and says to keep the backup.

**Cost.** Such a restore takes `repair_delay_s` and the repair longer. Each poll lists the copies.

**Test.** `test_repeated_restore_repairs_single_copies_before_it_finishes` and `test_restore_reports_a_stalled_repair_and_resumes_the_cluster` in `tests/deploy/test_restore_copies.py`.
