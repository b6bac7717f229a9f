# submit_retry_conflict

**Found by** the tester who read the root causes, a model.

**How it showed.** A retry of `POST /v1/jobs`, with its request ID and no job IDs, got 409.

**Cause.** Each attempt drew new job IDs, so the retry had writes, which the request's record forbade.

**Fix.** A job without an ID gets the hash of the request ID and its index.

**Test.** `test_retry_without_job_ids_gives_the_same_jobs`, in `tests/api/test_submission_outcome.py`.
