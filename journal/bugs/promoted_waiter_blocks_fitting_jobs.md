# promoted_waiter_blocks_fitting_jobs

**Found by** a tester of the fixes, a model. The fix of later_jobs_starve_disk_waiter caused it.

**How it showed.** On an idle cluster, a promoted job that could not fit blocked every later product of over 1 MiB.

**Cause and fix.** It counted on the stored blocks of blocked jobs, which may never end. Only those of advancing jobs count now.

**Test.** `test_promoted_job_does_not_await_*` in `tests/coordinator/test_disk_reservations.py`.
