# A long Polars frame with categorical codes was refused

**Found by** the tester of scores, a model.

**Symptom.** "Function 'array_take' has no kernel matching input types".

**Cause.** Arrow cannot decode a dictionary of string views.

**Fix.** The dictionary is converted to text first. Types other than text, integers, decimals and dates get the text that a wide
table gives them.

**Same mistake.** UUIDs, in long tables and in wide Parquet files. A pandas column of mixed types is refused by its name.

**Cost.** pyarrow 21 is now the minimum. A long table's boolean and timestamp labels are spelled as a wide table's: `True`, and no
fraction of zeros.

**Tests.** `test_polars_categories_are_codes` in `tests/formats/test_long_tables.py`; `test_uuids_are_ids_in_any_table` in
`tests/formats/test_long_tables.py`; `test_numbers_that_may_have_lost_zeros_are_refused` in `tests/formats/test_long_tables.py`.
