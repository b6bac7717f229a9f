# A data disk that was mounted late lost every chunk

**Found by** the storage tester, a model.

**Symptom.** The coordinators started on their empty mount points, and the disks were mounted afterwards. The next sweep deleted all chunk files, and overwrote their checkpoint.

**Cause.** The store's identity was checked only at the start. The metadata store kept its open files, while collection resolved the path again, and took the absence of a record for a deletion.

**Fix.** `ChunkStore` keeps the data and chunk directories open, and compares their device and inode with the paths before and after each operation. A difference is a failed disk.
Independently, an unknown file is [never deleted](../chunk-deletion.md), which also covers files that are copied back under a running coordinator.

**Same mistake.** [detached_chunk_mount_hides_uploads](detached_chunk_mount_hides_uploads.md), [late_mount_deletes_etcd_logs](late_mount_deletes_etcd_logs.md), and an erasure, which deleted whichever disk was at the path.

**Cost.** Four `stat` calls an operation. A directory that is replaced under a running coordinator needs a restart, and a plain `umount` of `chunks` reports that it is busy.

**Tests.** `mount_disks_late` and `copy_files_under_empty_store` in `tests/chunks/test_last_copies.py`.
