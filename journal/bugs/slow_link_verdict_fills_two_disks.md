# slow_link_verdict_fills_two_disks

**Found by** a tester of the fixes, a model. The fix of slow_follower_link_stalls_jobs caused it.

**How it showed.** A product that needed all three disks filled the two beside a slow coordinator, and failed even after the link was repaired.

**Cause.** The slow coordinator got no chunks, and its disk still counted.

**Fix.** The leader tells its scheduler which disks the started jobs need. Those coordinators keep their work, however slow their link. Leaving the disk out of
the capacity instead would never run such a job.

**Tests.** `test_slow_coordinator_keeps_its_work_*` in `tests/coordinator/test_slow_links.py`, and `test_scheduler_learns_which_disks_*` in `test_disk_reservations.py`.
