# unreadable_metadata_scores_fixed_point

**Found by** a tester, a model, at 68faa7e.

**Symptom.** A fixed-point CSV output is readable, and its metadata file is not. As an input, its integers are scored as values.

**Cause.** The denial was ignored, because S3 and HTTP also give it for a file that does not exist.

**Fix.** After a denial, the table is refused if a listing shows the file, unless `raw_values` is set. That costs one listing for each such read. Over HTTP, or without permission to list,
the table is still read, for the reason in [the writer's case](denied_metadata_keeps_old_scale.md).

**Test.** `test_unreadable_metadata_refuses_its_table_only_if_it_exists` in `tests/formats/test_metadata_files.py`.
The two tests after it are strict xfails for a credential that may not list, and for HTTP.
