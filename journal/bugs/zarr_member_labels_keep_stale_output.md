# zarr_member_labels_keep_stale_output

**Found by** the tester of batches, a model.

**How it showed.** A cohort was a link to one array of a Zarr group. After the group's coordinates were corrected, a rerun kept the old scores under the old patient IDs.

**Cause.** The reader takes labels from the groups above an array, and the input's key covered only the files below it.

**Fix.** Such an input is identified by the values and labels that are read from it.

**Test.** `tests/cli/test_batch_versions.py`: `test_member_of_a_zarr_group_is_identified_with_its_coordinates`.
