# A long table was refused for the values of unlisted codes

**Found by** the tester of scores, a model.

**Symptom.** With `missing_weights`, the value `negative` of a code that no model lists refused the cohort.

**Cause.** The readers converted each value before the long table saw its code.

**Fix.** The long table tells them which rows to read as 0. Its first pass, which collects the labels, converts no value. The same
mechanism lets `ignore_columns` leave out a code.

**Same mistake.** A first row with text was taken for a possible header, although `long` names the header's cells.

**Regressions of the first version,** found by reading it. A repeated header became a patient, since its code is unlisted. An ID that is a
column's name is now refused. The command line parsed `ignore_columns=250.00` as a float, and so left out the code `250.0`.

**Cost.** A typed table whose whole value column is text is still refused.

**Tests.** `test_values_of_an_unused_code_are_not_read` in `tests/formats/test_long_tables.py`;
`test_unused_code_may_have_text_in_the_first_row` in `tests/formats/test_long_tables.py`.
