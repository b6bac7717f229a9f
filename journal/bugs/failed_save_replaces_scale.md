# failed_save_replaces_scale

**Found by** the scores tester, a model.

**How it showed.** A save with 24 fractional bits failed in its last flush. The old table of 20 bits remained, beside a metadata file that said 24.

**Cause.** The metadata file was replaced before the table was durable, and nothing restored it.

**Fix.** No order of two renames is safe, so there are three: a metadata file that declares no scale, the table, and the final metadata file. After an error the old metadata file is restored, if the table is unchanged. The same steps serve a change from or to `as_float`, and object stores. A crash between them leaves a table whose scale is declared unknown, which the reader refuses. Deleting the old table first would lose it in a crash. The cost is one more small write when a table's metadata changes, and one read for each text output.

**Test.** `tests/formats/test_metadata_files.py`.
