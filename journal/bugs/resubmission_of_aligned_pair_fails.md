# The same `job_id` does not return a job whose weights were reordered

**Found by** a tester, a model, on 0.4.0. **Open.**

**Symptom.** After an input is deleted, the same submission raises `NotFoundError`, although its job exists. `get_job` returns it.

**Cause.** The client reads both manifests to find the reordered copy, before the coordinator sees the `job_id`.

No fix has been attempted. The job would have to record the weights that its copy came from, or else other weights would pass for the same submission.

**Test.** `test_same_job_id_returns_an_aligned_job_after_an_input_is_deleted` in `tests/client/test_limits_and_races.py`, an expected failure.
