# unreadable_input_stops_batch

**Found by** the batch tester, a model.

**How it showed.** One subdirectory that could not be listed, such as `lost+found`, ended a batch before any output.

**Cause.** Only `FileNotFoundError` was caught while the inputs were listed.

**Fix.** Such an entry is a failure of its own, and so is an empty directory, which was skipped. A link loop fails its products. A header with more columns than the cluster's limit is refused before any row is allocated. A text output whose name leaves no room for the metadata file's suffix is written if it is unscaled, and otherwise fails alone.

**Test.** `tests/cli/test_batch_identity.py`: `test_entry_that_cannot_be_listed_fails_alone`, `test_header_with_a_huge_shape_fails_alone`; `tests/formats/test_metadata_files.py`.
