# lazy_xarray_contradicts_its_file

**Found by** the second files tester and the formats fixer, both models. A lazy array is scored as xarray shows it (a) with old labels and new
values, if its store was rewritten between its opening and the upload, and without its `valid_range` (b) from the scipy engine or (c) after
Dask's `astype`.

**Cause.** (a) xarray loads the labels when it opens the store, and records no version. (b) That engine's backend is not wrapped. (c) A
calculation drops the encoding, and may have replaced the invalid cells, as `where` does.

**Open.** No fix was tried, for lack of time.

**Test.** tests/formats/test_container_storage.py::test_lazy_data_array_that_contradicts_its_file_is_refused, an expected failure.
