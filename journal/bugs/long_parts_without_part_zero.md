# The parts of a long table are scored as cohorts if none has the number 0

**Found by** a tester, a model, on 0.5.0. It is in 0.4.0 too, and the repair of an earlier fix reopened it.

**Symptom.** `labs/site=south` held `part.2` and `part.3`, and each got an output with a part of the same patients' scores.

**Cause.** The check required a part 0, but Dask and Spark number parts by task.

**Fix.** Only `data_N` without `data_0`, and years outside a `key=value` directory, are taken for separate tables. Long cohorts named `part-1` and `part-2` are now refused, and must be renamed.

**Test.** `test_parts_of_a_long_table_are_recognized_without_the_first` in `tests/cli/test_batch_sources.py`.
