# whole_containers_now_refused

**Found by** the tester of the format fixes, a model. Four whole inputs that the release scored were refused: (a) Zarr 2 with patient 0, (b) HDF5
names behind a hard link, (c) a writable `ZipStore`, (d) a Zarr column that is 0 in whole chunks and nowhere else.

**Cause.** (a) Zarr's default fill value was masked in labels. (b) `visit` gives one path for each object. (c) The store was reopened read-only. (d)
The check of known_k2_incomplete_input.

**Fix.** (a) A single 0 is a label. (b) Each hard or soft link to a vector counts. (c) The store is used as it is.

(d) has no full solution. `create_array(data=x, chunks=(10, 1))` without its file `c/0/1`, and the same call after `x[:10, 1] = 0`, leave directories
in which `diff -r` finds no difference. Undoing the check would score an interrupted write as zeros, which is worse than a refusal that names
`raw_values`. So the check now exempts the columns that whole arrays have:

- one that is constant within each chunk, such as a site's indicator or code;
- in chunks of one row, counts from 1;
- but neither if it has one value throughout and some rows have no chunk at all, as with an intercept in an unfinished array.

The fill value 1 of `zarr.ones`, and any that stored cells hold, are treated like 0. The cost is that a lost chunk with only such columns is scored
again.

**Open:** a measurement that is 0 in exactly some whole chunks is still refused. `test_whole_zarr_array_with_a_block_of_zero_measurements_is_read` is
expected to fail. An HDF5 dataset without `fillvalue` whose writer skipped its blocks of zeros stays refused for the same reason.

**Test.** tests/formats/test_container_labels.py: `test_default_fill_value_of_zarr_is_a_row_id_unless_it_repeats`,
`test_groups_share_labels_through_a_link` and `test_array_of_a_writable_zip_store`.
test_container_storage.py: `test_whole_zarr_array_with_omitted_chunks_is_read` and `test_unfinished_zarr_array_is_refused`.
