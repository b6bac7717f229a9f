# unreadable_disk_never_repaired

**Found by** two testers, both models, at 81bf8f5. One named it `unreadable_disk_repairs_forever`.

**Symptom.** A disk failed every read and accepted writes. Its coordinator rewrote the same chunks without end, and the status named no disk. The loss of another disk then lost products.

**Cause.** The probe only wrote, and repair preferred the local disk.

**Fix.** The probe reads its file back, past the page cache. After a read error, a process writes no chunk until a probe succeeds.

**Limit.** A shard that has had no read error yet still writes there. Those copies count as missing, and are replaced.

**Test.** `test_disk_that_fails_only_reads_loses_its_chunks_and_takes_no_others` in `tests/coordinator/test_disk_faults.py`.
