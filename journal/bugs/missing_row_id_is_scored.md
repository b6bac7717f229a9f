# missing_row_id_is_scored

**Found by** the scores tester, a model. Patients without an ID were scored under `NA`, `#N/A` or empty text.

**Cause.** Only an empty CSV cell, `None` and NaN counted as missing.

**Fix.** Empty text is refused everywhere, and the spellings of a null wherever the format has no null: text, containers, partition keys and
`row_ids`. A feature may be named `NA`, so weights and a column named `feature` are exempt, and `raw_values` keeps such text. Typed tables keep their
text.

**Test.** tests/formats/test_text_shapes.py::test_spelling_of_a_null_is_a_missing_row_id.
