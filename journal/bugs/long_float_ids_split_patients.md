# Float IDs split each patient of a long table

**Found by** the tester who worked from other projects' bug reports, a model.

**Symptom.** Patient `1` scored 1 and patient `1.0` scored 10, where the score is 11.

**Cause.** That of [long_text_table_accepts_float_labels](long_text_table_accepts_float_labels.md).

**Fix.** Any ID in the form of a float is refused, with the pattern that the parts of a wide table use.

**Same mistake.** R's `1e+05`, a spreadsheet's `1.23457E+11`, which merges patients, and two IDs that differ only in outer white
space or invisible characters.

**Tests.** `test_second_spelling_of_an_id_is_refused` in `tests/formats/test_long_tables.py`;
`test_padded_ids_are_kept_unless_two_spellings_meet` in `tests/formats/test_long_tables.py`.
