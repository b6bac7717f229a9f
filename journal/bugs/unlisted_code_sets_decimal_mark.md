# The value of an unlisted code decides a long table's decimal mark

**Found by** a tester, a model, on 0.5.0. It is in 0.4.0 too.

**Symptom.** `ldl;3,250` beside an unlisted `diagnosis;250.1` scored 3250.

**Cause.** The number format was detected from the whole column of values.

**Fix.** The rows of unlisted and ignored codes count as unused columns do: they can make a dot ambiguous, but never decide the mark. A file with decimal commas whose first lines hold only unused codes now needs `decimal`.

**Test.** `test_unused_code_does_not_choose_the_decimal_mark` in `tests/client/test_absent_names.py`.
