# busy_matrix_starves_older_job

**Found by** the history tester, a model.

**How it showed.** A steady stream of jobs on one cohort kept an older job on another at progress 0.

**Cause.** Each new job inherited its matrix's position, which lasted as long as any job used the matrix.

**Fix.** A request inherits that position only while the request that drew it is unfinished. Its job indexes start after those that have ended, so single jobs
take turns with an older grid and cannot keep it unfinished.

**Test.** The two `test_stream_of_requests_*` in `tests/scheduling/test_job_queue.py`.
