# set_option_prevents_resume

**Found by** the batch tester, a model.

**How it showed.** With a set as `ignore_columns`, each process computed every output again.

**Cause.** The keys held the set in its order of iteration, which follows the hash seed.

**Fix.** Sets are sorted, in an input's key and in the key that parts share.

**Test.** `tests/cli/test_batch_versions.py`: `test_set_option_has_the_same_keys_in_every_process`.
