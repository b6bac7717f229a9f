# restore_finishes_with_single_copies

**Found by** a tester, a model, at 6b6c874. [The first fix](restore_misses_replaced_disks.md) left it.

**Symptom.** A coordinator was retired while a restore uploaded its chunks. The restore exited with 0 while 25 to 29 of 300 chunks had one copy, and the loss of one disk 3 s later took 9 or 10 matrices.

**Cause.** The evacuation may copy a chunk to its other holder, and the restore checked only for chunks with no copy.

**Fix.** Before it finishes, a restore waits until the status counts no missing copy, and then looks for lost chunks again. Uploading such chunks again was rejected, since that adds third copies.

**Limit.** After 30 s without progress, as with full disks, the restore finishes, and the status shows the missing copies. Otherwise the cluster would stay suspended.

**Cost.** Such a restore takes `repair_delay_s` and the repair longer. Every restore lists the copies twice.

**Test.** `test_repeated_restore_repairs_single_copies_before_it_finishes` in `tests/deploy/test_restore_copies.py`.
