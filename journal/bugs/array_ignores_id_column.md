# Arrays and containers ignored `id_column` and `ignore_columns`

**Found by** the client tester, a model.

**Symptom.** A column of codes was scored as a model, and the weights were matched by position.

**Cause.** Only tables read these options.

**Fix.** `ignore_columns` applies to every format, before the values are converted. An `id_column` that denotes a column of an
array is refused. A name that cannot denote one is accepted, because an option also serves the tables of its batch. So is `skip_rows`, since only
text has lines.

**Cost.** The first version listed every column, which exhausted memory for a corrupt header's width. An existing test showed it.

**Tests.** `test_ignore_columns_applies_to_any_array` in `tests/formats/test_array_inputs.py`;
`test_id_column_is_refused_for_a_column_of_an_array` in `tests/formats/test_array_inputs.py`.
