# waiting_job_keeps_matrix_position

**Found by** the core tester, a model.

**How it showed.** One waiting job on a cohort let a stream of later jobs on it starve an older job.

**Cause.** New requests shared a position for as long as the request that drew it was unfinished.

**Fix.** The sharing also ends when a request that shares it ends, and no job of the first has ended since it arrived.

**Test.** `test_job_that_makes_no_progress_does_not_keep_a_stream_ahead_of_an_older_job` in `tests/scheduling/test_job_queue.py`.
