# A long table in text accepted float IDs and codes

**Found by** the tester of scores, a model.

**Symptom.** One part had `1001.0` where the others had `1001`. 100 patients got 166 partial scores. Float codes lost their terms
under `missing_weights`.

**Cause.** The check tested the Arrow type, which for text is always a string.

**Fix.** The distinct IDs are checked as text. A code such as `428.0` is valid in ICD-9, so the match decides: an unlisted code of
a long table is refused if it resembles any weight's name, or spells a null.

**Same mistake.** Long weights get the same check against the features' names.

**Cost.** A table that has both `250` and `250.0` as distinct codes needs the unlisted one in `ignore_columns`. IDs that all end
in `.0` need `raw_values`.

**Tests.** `test_second_spelling_of_an_id_is_refused` in `tests/formats/test_long_tables.py`;
`test_long_table_loses_no_row_to_a_second_spelling_or_a_null` in `tests/client/test_absent_names.py`;
`test_long_weights_lose_no_row_to_a_second_spelling` in `tests/client/test_absent_names.py`.
