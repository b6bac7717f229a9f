# padded_month_parts_refused

**Found by** the second files tester, a model. `part-03`, `part-06`, ... were refused for a gap. A regression of dask_padded_part_numbers.

**Cause.** Any padded numbers counted as Dask's.

**Fix.** They must start at 0 or 1. Cost: no gap is seen in a padded series that also lost its first two parts.

**Test.** tests/formats/test_part_names.py::test_whole_table_is_read[months].
