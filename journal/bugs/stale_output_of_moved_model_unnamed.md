# stale_output_of_moved_model_unnamed

**Found by** the batch tester, a model.

**How it showed.** Parts wrote to their own directories. A new model moved others to another part, and no summary named their old outputs.

**Cause.** Every name of another part's product counted as current.

**Fix.** An output's record also has a key of the file, and a key of its inputs' content that is equal on all machines. Another part's output is stale if its records describe the present file and none has the present inputs. That also covers a removed model, another part count, and an absent part in a shared directory. A file that another part has renamed and not yet recorded is not named.

**Test.** `tests/cli/test_batch_versions.py`: `test_output_of_a_model_that_moved_to_another_part_is_named`, `test_shared_directory_has_stale_outputs_until_their_part_runs`.
