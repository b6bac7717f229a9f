# cli_numeric_column_name_is_index

**Found by** a tester, a model, at 68faa7e.

**Symptom.** A cohort's columns are named 100 to 399. `--a-option ignore_columns=250` omits the column at index 250, so 100 features meet a neighbour's weight.

**Cause.** The command line parses the value as an integer, which is an index.

**Fix.** Such a number is refused, also in `id_column`, if it names one column and indexes another whose name is a number too. The name in quotes selects either.
`id_column=0` beside features named 0, 1, ... remains an index, and so does any integer in Python.

**Test.** `test_number_that_is_a_name_and_another_index_is_refused` in `tests/cli/test_labels.py`.
