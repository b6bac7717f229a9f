# whole_containers_now_refused

**Found by** the tester of the format fixes, a model. Four whole inputs that the release scored were refused: (a) Zarr 2 with patient 0, (b) HDF5
names behind a hard link, (c) a writable `ZipStore`, (d) a Zarr column that is 0 in whole chunks and nowhere else.

**Cause.** (a) Zarr's default fill value was masked in labels. (b) `visit` gives one path for each object. (c) The store was reopened read-only. (d)
The check of known_k2_incomplete_input.

**Fix.** (a) A single 0 is a label. (b) Each hard or soft link to a vector counts. (c) The store is used as it is.

**Open:** (d). `zarr.create_array` omits chunks of zeros by default, which leaves exactly the files of a dense array that lost them. Undoing the check
would score lost measurements as 0, which is worse than a refusal that names `raw_values`.
`test_whole_zarr_array_with_zeros_only_in_omitted_chunks_is_read` is expected to fail.

**Test.** tests/formats/test_container_labels.py: `test_default_fill_value_of_zarr_is_a_row_id_unless_it_repeats`,
`test_groups_share_labels_through_a_link` and `test_array_of_a_writable_zip_store`.
