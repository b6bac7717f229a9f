# An empty first page of an S3 listing hid a cohort

**Found by** the tester who worked from other projects' bug reports, a model.

**Symptom.** A partitioned cohort was "not a matrix file".

**Cause.** s3fs's `info` reads one page, and ignores `IsTruncated`.

**Fix.** `is_directory` confirms an absence with a listing that follows its pages. Only mocks were used, and no real store.

**Same mistake.** `is_listed`, whose false answer could hide a table's scale.

**Cost.** One more request for each absent directory.

**Tests.** `test_empty_first_page_hides_no_key` in `tests/formats/test_s3_variants.py`.
