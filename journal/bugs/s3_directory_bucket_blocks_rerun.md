# A killed batch could not resume in an S3 directory bucket

**Found by** the tester who worked from other projects' bug reports, a model.

**Symptom.** The rerun blamed its permissions.

**Cause.** Uploads were listed by their whole key, as MinIO needs. A directory bucket accepts only a prefix that ends with a
slash.

**Fix.** If the store calls the key an invalid request, the directory is listed. Any other failure still refuses the takeover,
since MinIO's listing of a directory is empty. Only mocks were used, and no real store.

**Same mistake.** `is_listed`, and the paging, which required `NextUploadIdMarker`.

**Tests.** `test_directory_bucket_lists_only_by_directory` in `tests/formats/test_s3_variants.py`.
