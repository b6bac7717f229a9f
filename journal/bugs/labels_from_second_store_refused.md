# labels_from_second_store_refused

**Found by** the tester of the coordinate rule, a model. A lazy cohort with labels from a second file was refused as rewritten. A regression of lazy_xarray_contradicts_its_file.

**Cause.** xarray records no source for Zarr variables or for text, so they were compared with the cohort's store.

**Fix.** After `swap_dims`, the original coordinate is compared instead.

**Open:** labels that replace the original, by `assign_coords` or `join="override"`. The encoding of netCDF text is only its dtype, so the object equals one whose store was
rewritten with another cohort. Accepting it would put scores under the wrong patients. `drop_encoding()` avoids the refusal.

**Test.** tests/formats/test_lazy_sources.py::test_dimension_may_be_swapped_for_labels_of_another_store, and the expected failure after it.
