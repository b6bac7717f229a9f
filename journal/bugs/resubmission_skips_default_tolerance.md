# resubmission_skips_default_tolerance

**Found by** the core tester, a model.

**How it showed.** A job that was submitted with `tolerance=inf` was returned to a later call with the same ID and the default tolerance, which its scores missed.

**Cause.** Only a numeric tolerance was compared with an existing job.

**Fix.** The inputs of an existing job with a rounding error are checked like those of a new one. A retry of the same request and a batch skip that.

**Removed inputs.** If an input was deleted or overwritten, nothing can be checked, and refusing every such job would break the documented retry of an ordinary one.
So a job's record has a new field, `has_explicit_tolerance`, and only a job with it and a rounding error is refused, even if it would have passed.

**Limit.** A job that an earlier version stored lacks the field, and is returned as `get_job` returns it.

**Cost.** Such a resubmission repeats the check's reads.

**Test.** `test_existing_job_is_returned_under_the_default_tolerance_*` in `tests/api/test_submission_outcome.py`, and `test_*_of_a_removed_input_*`.
`test_imprecise_job_of_an_earlier_version_*` is a strict xfail for the limit.
