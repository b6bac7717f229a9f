# zarr_member_path_loses_coordinates

**Found by** the tester of the format fixes, a model. `zarr.open_array("cohort.zarr/x")` had no labels and was matched by position, also in the
release.

**Cause.** Such an array is the root of its store, and labels were looked for only within the store.

**Fix.** The groups above a local or fsspec store are opened, up to a path that ends in `.zarr`. A path as the input takes the same code.

**Test.** tests/formats/test_container_labels.py::test_zarr_array_opened_by_its_own_path_has_its_coordinates.
