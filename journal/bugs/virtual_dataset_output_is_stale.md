# virtual_dataset_output_is_stale

**Found by** the batch tester, a model.

**How it showed.** New data behind an HDF5 virtual dataset, or in external storage, was never scored.

**Cause.** The key covered the `.h5` file, which holds only the mapping.

**Fix.** A file with a virtual dataset, external storage or an external link is identified by [its values](http_zarr_output_is_stale.md), also between parts and after an upload. Listing the source files was rejected, because it would repeat HDF5's rules for finding them.

**Test.** `tests/cli/test_batch_versions.py`: `test_hdf5_data_in_another_file_is_identified_by_its_values`.
