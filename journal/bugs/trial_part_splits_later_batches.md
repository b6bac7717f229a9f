# trial_part_splits_later_batches

**Found by** a tester of the batch fixes, a model. Version 0.2.0 has it too.

**How it showed.** After part 1/2 had run alone into `trial`, each complete run into a new directory showed as incomplete, and left a matrix.

**Cause.** Part 0 joined the trial's batch by its inputs. Part 1 found its index taken there, and started a new batch, which the next run then joined in the same way.

**Fix.** A part joins the batch in which another part has its directory, even if an ended run into another directory has its index. That run's report moves to a batch of its own.
Replacing it would hide a failure or a missing part.

**Cost.** The moved report keeps its counts and causes, and loses its list of products until that part runs again. A trial that is still running is not moved.

**Test.** `tests/cli/test_batch_identity.py`: `test_trial_of_one_part_splits_no_later_batch`.
