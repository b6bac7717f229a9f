# one_column_csv_loses_first_rows

**Found by** a tester, a model, at 68faa7e. **Open in part.**

**Symptom.** A CSV of one column and no header starts with a null, which Polars writes as a blank line. Even with `fill_missing` and `skip_empty_rows=False` that row is lost, so each score moves up.

**Cause.** The data began at the first line that is not blank, whatever the options.

**Fix.** With `fill_missing`, such lines are treated like those at the end: `skip_empty_rows` decides, and without it the file is refused.

**Open.** Without `fill_missing` they are still skipped. The file has the bytes of a whole column after an empty line, which a refusal would stop.

**Test.** `test_blank_lines_that_start_one_column_are_not_dropped_from_a_fill` in `tests/formats/test_text_shapes.py`, and the expected failure after it.
