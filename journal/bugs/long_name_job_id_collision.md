# long_name_job_id_collision

**Found by** the client tester, a model.

**How it showed.** Of two equal in-memory models whose labels agreed in their first 100 characters, one failed with "already exists with other inputs".

**Cause.** A job's ID held a truncated label, and a key with no name in it.

**Fix.** A label that is truncated is hashed into the key, in the names of jobs and of matrices.

**Test.** `tests/cli/test_batch_identity.py`: `test_equal_inputs_whose_names_differ_late_get_their_own_jobs`.
