# matrix_weights_refusal_repeats_job

**Found by** the second tester of the batch fixes, a model.

**How it showed.** With a `Matrix` as weights, each rerun repeated a refused job.

**Cause.** The variant was read from the weights' name, which is then the user's.

**Fix.** It is read from the features' name. The shared cohorts of a batch in parts have none, so there the job is still repeated.

**Test.** `tests/cli/test_batch_identity.py`: `test_refusal_with_stored_weights_is_not_repeated`.
