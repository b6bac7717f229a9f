# Disks that were mounted while etcd waited lost their logs

**Found by** the tester of the chunk fixes, a model. Version 0.4.0 has it too.

**Symptom.** Two members started on empty mount points, and their disks were mounted while they waited for the third, which lagged. They joined it, and deleted the only logs with 5 of 10 confirmed matrices.

**Cause.** A member read its log once, and resolved the path again to delete it. Only the chunk store checked its directory, and it opens after etcd has a quorum.

**Fix.** The host of a member compares `data_directory` with the directory that it locked, every 0.1 s from its start, and exits if another is there. A service manager restarts it on the mounted disk.
Within that 0.1 s, a log is still kept unless a majority holds its writes.

**Cost.** The host of a member also exits if its data directory is detached, and its chunks are then repaired as those of an absent holder.

**Test.** `test_host_of_an_etcd_member_exits_once_another_disk_is_mounted` in `tests/deploy/test_last_copies_in_processes.py`.
