# A second header row of a long table gets a score

**Found by** a tester, a model, on 0.5.0. A fix caused it: 0.4.0 refused these files.

**Symptom.** sqlcmd's line of dashes, or `Patient ID,Lab code,Result`, became a patient with the intercept as its score.

**Cause.** The value of an unlisted code is not parsed, so nothing refused that row.

**Fix.** An ID without a digit and without a used code is refused if it has no letter, is an ID column's name, or is one of at most three such IDs among others with digits. This holds anywhere in the table, so it also finds an appended file's header. A header such as `Patient,Lab,Result` still passes if the real IDs have no digits either.

**Test.** `test_further_header_of_a_long_table_gets_no_score` in `tests/client/test_absent_names.py`.
