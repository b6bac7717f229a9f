# large_models_delay_older_job

**Found by** a tester, a model, at 1d95867. **Open.**

**Symptom.** A stream of grids with 18 large models between two small ones kept an older small job waiting for 80 later grids.

**Cause.** By the code, `job_index` counts the jobs of all size classes, so no grid [finishes its small class](unfinished_grids_keep_matrix_position.md) for a long time.

**Fix.** None was tried.

**Test.** `test_large_jobs_between_small_ones_*` in `tests/scheduling/test_job_queue.py`, a strict xfail.

**Later.** Fixed by [fair queuing and its companion changes](../fair-queuing.md).
