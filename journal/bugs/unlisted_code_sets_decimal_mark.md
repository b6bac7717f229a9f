# The value of an unlisted code decides a long table's decimal mark

**Found by** a tester, a model, on 0.5.0. It is in 0.4.0 too.

**Symptom.** `ldl;3,250` beside an unlisted `diagnosis;250.1` scored 3250.

**Cause.** The number format was detected from the whole column of values.

**Fix.** Only the values that are read decide the mark. Other cells can make a dot ambiguous, but never decide. [The whole file is scanned](../decimal-mark-of-long-tables.md), since two fixes with a sample failed.

**A first fix** filtered the file's first 200 lines. It refused a valid export with decimal commas that is sorted by code and starts with an unlisted one.

**Tests.** `test_unused_code_does_not_choose_the_decimal_mark` in `tests/client/test_absent_names.py`; `test_first_used_values_decide_the_decimal_mark_at_any_line` in `tests/formats/test_long_tables.py`.
