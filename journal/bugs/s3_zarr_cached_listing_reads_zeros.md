# s3_zarr_cached_listing_reads_zeros

**Found by** the client tester, a model. A process that had read a Zarr cohort on S3 read the rows that were appended later as zeros, and missed new vectors.

**Cause.** Zarr's own s3fs instance cached the listing that the check of the chunks made. A chunk outside that listing counted as absent.

**Fix.** A URL is opened without a listing cache. For an array that the user opened, the cache is cleared before and after each listing.
Empty row IDs are [refused](missing_row_id_is_scored.md).

**Test.** tests/formats/test_container_labels.py::test_second_read_of_a_remote_zarr_group_sees_new_files.
