# batch_start_races_save

**Found by** the tester of batches, a model.

**How it showed.** 9 of 644 saves failed while batches started in their directory.

**Cause.** A starting batch could lock and delete a temporary file between its creation and its writer's lock.

**Fix.** The writer checks that the file exists once it has the lock, and otherwise creates it again. The tester's script then had no failure in 719 saves.

**Test.** `tests/cli/test_batch_identity.py`: `test_save_survives_a_cleanup_before_its_lock`.
