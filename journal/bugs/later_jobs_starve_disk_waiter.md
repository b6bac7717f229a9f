# later_jobs_starve_disk_waiter

**Found by** the core tester, a model.

**How it showed.** Three users kept storing and deleting products of 25 MB on a disk of 160 MiB. A job of 125 MB failed at its deadline, while 35 later ones ended.

**Cause.** An admission ignored the waiting jobs, so freed space never accumulated.

**Fix.** From half of its deadline, a job that would fit without the started ones gets their space first. Later products of over 1 MiB leave it free. Users may
never delete a product, so this ends 30 s after the job has ceased to fit.

**Test.** `test_promoted_job_gets_freed_space_*` in `tests/coordinator/test_disk_reservations.py`.
