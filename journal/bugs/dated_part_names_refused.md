# dated_part_names_refused

**Found by** the files tester, a model. `part-20241231.parquet` beside `part-20250101.parquet` was refused as a gap. A regression of
known_k2_incomplete_input.

**Cause.** Any numbers made a series.

**Fix.** See dask_padded_part_numbers.

**Test.** tests/formats/test_part_names.py::test_whole_table_is_read.
