# unfinished_grids_keep_matrix_position

**Found by** a tester, a model, at 1cb4d04.

**Symptom.** A stream of grids on one cohort, each with a small and a large model, starved an older job. It had no progress after 60 s, while 31 later jobs of its shape ended.

**Cause.** [The earlier fix](waiting_job_keeps_matrix_position.md) acted only when a whole request ended. The large jobs waited behind the small ones, so no request did.

**Fix.** It acts when a request has no job left in a size class. Requests of one size class keep their order.

**Test.** `test_grids_with_waiting_large_jobs_do_not_keep_a_stream_ahead_of_an_older_job` in `tests/scheduling/test_job_queue.py`.
