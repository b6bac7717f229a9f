# s3_zarr_identical_rewrite_reads_zeros

**Found by** a tester, a model, at 81bf8f5.

**Symptom.** A Zarr cohort on S3 is exported again with the same values while a batch reads it. 100 of 400 patients score 0, and every rerun keeps those scores.

**Cause.** Zarr reads a deleted chunk as the fill value. The final checks compared only ETags, which are the same after the rewrite.

**Fix.** A read fails if it does not find a chunk that was listed. That covers S3 and HTTP, labels, open arrays and xarray variables.
A batch also compares the LastModified of each file of a directory, which may have been incomplete during the whole read. Keys are unchanged.

**Cost.** No further request. An S3 directory that is rewritten between a batch's start and its upload fails in that run, as a local one does.

**Test.** `tests/formats/test_remote_versions.py`.
