# resubmission_skips_default_tolerance

**Found by** the core tester, a model.

**How it showed.** A job that was submitted with `tolerance=inf` was returned to a later call with the same ID and the default tolerance, which its scores missed.

**Cause.** Only a numeric tolerance was compared with an existing job.

**Fix.** The inputs of an existing job with a rounding error are checked like those of a new one. A retry of the same request and a batch skip that.

**Open remainder.** If an input was deleted or overwritten, nothing can be checked, and the job is returned as `get_job` returns it.
Its record does not say which tolerance it passed, and its one `error_bound` cannot prove the default, which is a limit for each score.
Refusing every such job would break the documented retry of an ordinary one. A fix needs another field in the stored record.

**Cost.** Such a resubmission repeats the check's reads.

**Test.** `test_existing_job_is_returned_under_the_default_tolerance_*` in `tests/api/test_submission_outcome.py`, and a strict xfail there for the remainder.
