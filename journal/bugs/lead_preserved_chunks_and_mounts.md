# An empty mount point released preserved chunks

**Found by** the tester of the storage fixes, a model.

**Symptom.** While `chunks/` was briefly unmounted, the missing `preserved.txt` passed for an operator's release. After
a live replacement of the disk, no checkpoint was saved again.

**Fix.** The list counts as deleted only if the checkpoint beside it is there. Otherwise both files are written again.

**Also.** After a restore, the cluster does not know a dead coordinator, so `retire` called it never started. It now
always says that such a disk must be erased.

**Tests.** `test_empty_mount_point_releases_no_chunk_and_gets_a_checkpoint` in `tests/coordinator/test_disk_faults.py`,
and `test_coordinator_that_never_started_can_be_retired` in `tests/deploy/test_coordinator_starts.py`.
