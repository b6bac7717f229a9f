# Short deadlines starved a promoted job

**Found by** a tester, a model.

**Symptom.** Later jobs with short deadlines kept passing an older job that was half past its own.

[promoted_backlog_starves_small_jobs](promoted_backlog_starves_small_jobs.md) has the cause, the fix and the tests.
