# s3_unreadable_metadata_keeps_old_scale

**Found by** the files tester, a model. After a denied read of the metadata file, a float CSV on S3 stayed beside the old scale. A regression of
failed_save_replaces_scale.

**Cause.** An unreadable metadata file counted as absent.

**Fix.** It is marked incomplete before the table appears, then declares no scale, and is deleted. Deleting alone fails for a credential that may only
write. Such a credential now leaves a metadata file with 0 fractional bits.

**Test.** tests/formats/test_metadata_files.py::test_credential_that_may_not_read_leaves_no_old_scale.
