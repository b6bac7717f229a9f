# failure_reports_list_every_chunk

**Found by** the tester of the batch fixes, a model.

**How it showed.** 1,000 failed products of a Zarr cohort with 30,000 files took 67 s to record. No release had it.

**Cause.** The fix of [cause_matches_part_file_name](cause_matches_part_file_name.md) listed every file for each failure.

**Fix.** The list is computed once, and has only the names with a space, a comma or a colon.

**Test.** `tests/cli/test_batch_causes.py`: `test_failure_is_not_searched_for_each_ordinary_file_of_its_input`.
