# dangling_link_freezes_zarr_key

**Found by** the client tester, a model.

**How it showed.** A local Zarr array that held a dangling symbolic link kept its first scores.

**Cause.** The link made the listing fail, with the effect of [http_zarr_output_is_stale](http_zarr_output_is_stale.md).

**Fix.** The same: the array is identified by its values.

**Test.** `tests/cli/test_batch_versions.py`: `test_zarr_array_with_a_dangling_link_is_identified_by_its_values`.
