# Uploads were confirmed onto the mount point of a detached disk

**Found by** the storage tester, a model.

**Symptom.** While `chunks` was detached, five uploads were confirmed into the directory beneath it. They were unreadable once the disk was mounted again.

**Cause.** The probe and the writes accepted any writable directory at the path.

**Fix.** A changed directory is [a failed disk](late_mount_deletes_all_chunks.md). A shard gets the identity from its main process, so one that restarts meanwhile neither creates nor accepts another directory.

**Same mistake.** A whole coordinator that starts while the disk is absent. The inventory now records the disk's mount point, and an empty directory beneath it counts as failed.
A replaced disk at the same mount point starts as before. To give up the mount, create `chunks/state`.

**Tests.** `test_restarted_shard_confirms_no_upload_on_an_empty_mount_point` in `tests/deploy/test_last_copies_in_processes.py`, and the three tests of mounts in `tests/chunks/test_deletion_proofs.py`.
