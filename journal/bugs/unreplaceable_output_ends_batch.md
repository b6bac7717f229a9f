# unreplaceable_output_ends_batch

**Found by** a tester, a model, at 68faa7e.

**Symptom.** Another user owns one output, or its metadata file, in a sticky directory. Each run ends with `[Errno 1]` and no summary, and other pairs keep old scores.

**Cause.** Any `OSError` of a write ended the batch.

**Fix.** `EPERM` from the write of an output fails only its pair, and the summary lists the old file as stale. Other denials, such as `EACCES` or those of S3, usually concern every output, and still end the run.

**Test.** `test_output_that_cannot_be_replaced_fails_only_its_pair` in `tests/cli/test_batch_versions.py`.
