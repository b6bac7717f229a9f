# lazy_xarray_contradicts_its_file

**Found by** the second files tester and the formats fixer, both models. A lazy array is scored as xarray shows it (a) with old labels and new
values, if its store was rewritten between its opening and the upload, and without its `valid_range` (b) from the scipy engine or (c) after
Dask's `astype`.

**Cause.** (a) xarray loads the labels when it opens the store, and records no version. (b) That engine's backend is not wrapped. (c) A
calculation drops the encoding, and may have replaced the invalid cells, as `where` does.

**Fix.** (a) The object's selections are evaluated on positions, also through a Dask graph, and its labels are compared with the stored ones at
those positions. So are its packing and, as for an open Zarr array, the cached Zarr metadata. Reading through xarray's handle missed a file that was
overwritten in place, so such a file is opened again. (b) It is wrapped. (c) The range applies through casts, arithmetic and `fillna`, to the selected cells
only: `array[[4, 1]]` used to be refused for another cell of its chunk.

The labels are read twice. Stored labels that were moved on purpose, as by `roll`, look like a rewrite and need `drop_encoding()`.

**Open:** labels that were calculated before the rewrite. `set_index(p="mrn")` drops the encoding, so the object equals a newly opened one with
`assign_coords(p=[...])`. Likewise, `where` and `clip` may repair an invalid cell, so their results count as values in memory.

**Test.** tests/formats/test_lazy_sources.py, where `test_calculated_labels_of_a_rewritten_store_are_refused` is expected to fail.
