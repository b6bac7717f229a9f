# The controller terminated the fleet seconds after a job

**Found by** a tester, a model. 0.4.0 has the first trigger, and [the stored clocks](../controller-evidence.md) caused the second.

**Symptom.** With a short job every 5 s, or with jobs while the controller was stopped, the fleet was terminated as idle within 3 s of a job.

**Cause.** The idle clock saw only the work that existed at the moment of a report.

**Fix.** Each coordinator notes when its mirror last showed work, and the idle time never exceeds the time since then. A coordinator that starts takes it from the stored jobs.

**Limit.** A job is missed if it is deleted, and the answering coordinator starts, before the controller's next report.

**Test.** `test_job_between_two_reports_restarts_the_idle_time` in `tests/deploy/test_provisioner.py`.
