# resume_adopts_job_of_other_mode

**Found by** the batch tester, a model.

**How it showed.** After the only decimal model was removed, a rerun adopted a scaled job, and failed a valid pair.

**Cause.** A job's ID does not cover the mode, which depends on `as_float` and on the other inputs.

**Fix.** A job that may have centred features is adopted only by a run that computes offsets, and is otherwise replaced. The IDs stay as they are, so older jobs are judged by the same rule. An error in `prepare_job` fails its product and not the batch.

**Test.** `tests/cli/test_batch_versions.py`: `test_rerun_in_exact_mode_replaces_a_scaled_job`.
