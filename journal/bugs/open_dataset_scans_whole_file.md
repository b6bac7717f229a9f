# open_dataset_scans_whole_file

**Found by** the tester of the format fixes, a model. Ten uploads of open datasets from a file of 3,000 groups took 11 s, against 0.3 s in the
release.

**Cause.** Each upload opened every member to look for labels.

**Fix.** The index of the last read-only file is kept, and only vectors of a fitting length are opened. The ten uploads take about 1 s, most of it the
first scan. A writable file and a Zarr store may change, so each upload still scans them, unless `row_ids` and `column_names` are both `False`.

**Test.** tests/formats/test_container_labels.py::test_read_only_hdf5_file_is_scanned_once_for_each_opening.
