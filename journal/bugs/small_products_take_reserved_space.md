# small_products_take_reserved_space

**Found by** the core tester, a model.

**How it showed.** Many products under 1 MiB took the disk space of a started job, which failed at its deadline.

**Cause.** They were compared with the leader's free space alone.

**Fix.** The known reservations are subtracted from it. If too little remains, a small product is admitted like any other. Later jobs also leave 5% of the reserved space,
up to 64 MiB, because the metadata grows on the same disk.

A tester of the fixes, a model, showed that this margin refused the reservation's own job after a restart (`restarted_job_refused_by_own_margin`). Returning the margin did not suffice: a holder is not admitted again, and a new leader counts the restored reservations at once.
The same refusal followed a new plan after a loss of workers, and deadlocked a grid that was read in order (`replan_gives_away_disk_space`). The same fix ends it.

**Test.** `test_retried_job_is_not_refused_*` and `test_small_product_does_not_take_the_space_of_a_started_job` in `tests/coordinator/test_admission.py`.
