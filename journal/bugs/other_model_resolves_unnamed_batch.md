# other_model_resolves_unnamed_batch

**Found by** the second tester of the batch fixes, a model.

**How it showed.** Another model's success hid a failure of an unnamed `consumer` batch. No release had it.

**Cause.** Only the features were hashed.

**Fix.** Weights in memory are hashed too, so their repair is no longer recognized.

**Test.** `tests/cli/test_batch_identity.py`: `test_repair_of_the_consumer_resolves_an_unnamed_batch_in_memory`.
