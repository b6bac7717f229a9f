# `ignore_columns` replaced a DataArray's row labels with positions

**Found by** the client tester, a model.

**Symptom.** The scores were 213 and 426 in place of 321 and 642.

**Cause.** The option passes through a frame, whose default index outranked the coordinate.

**Fix.** The option no longer passes through a frame, and row IDs outrank that flag in matrices that were stored with both.

**Tests.** `test_ignore_columns_keeps_the_rows_of_a_data_array` in `tests/formats/test_array_inputs.py`;
`test_earlier_row_ids_precede_a_default_index` in `tests/client/test_stored_labels.py`.
