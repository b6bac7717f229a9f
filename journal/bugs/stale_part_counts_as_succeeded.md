# stale_part_counts_as_succeeded

**Found by** the tester of the batch fixes, a model. Version 0.2.0 has it too.

**How it showed.** Both parts had succeeded in one directory. Part 0, or a run without parts, then wrote outputs of another cohort version. After that version was reverted and only part 1 ran, the batch was `succeeded`. That run's summary did name the stale file.

**Cause.** A part outdates another only if its own previous report had other inputs, or if that part's own records have changed since it finished.

**Tried.** A part was made to report another's run as lost if it found one of that run's outputs stale. Both cases then passed. But two machines whose copies of a cohort differ in their bytes find each other's outputs stale too, so their batch was no longer complete. The change was undone.

**Open.** A run could record the files that it counted, which would cover the run without parts. That was not tried.

**Test.** `tests/cli/test_batch_identity.py`: `test_part_with_outputs_of_a_reverted_cohort_counts_as_not_started`, an expected failure, and `test_copies_that_differ_in_their_bytes_may_share_an_output_directory`.
