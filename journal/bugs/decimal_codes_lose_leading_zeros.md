# Codes that lost their leading zeros score 0 if another ends in a zero

**Found by** a tester, a model, on 0.5.0. It is in 0.4.0 too, and the repair of an earlier fix reopened it.

**Symptom.** A DECIMAL(5,2) column made `8.45` of `008.45` and kept `250.10`. The weight of `008.45` was silently left out.

**Cause.** One kept zero of either kind counted as proof that none of the other kind was lost.

**Fix.** Each side's numeric names show which column of numbers could have written them. The other side's unmatched names are formatted as that column would, and an equal name is refused. Any such column drops leading zeros. A float drops trailing ones, and DECIMAL pads to its scale, as in `401.90` for `401.9` or `486.00` for `486`.

**A first fix** recognized DECIMAL only if every name was a number, so one column `age` hid it.

**Still refused.** `250.1` against `250.10`, if each is unmatched and the first one's side has no trailing zero at all. A valid ICD-9 pair then has the same bytes as a lost zero. `ignore_columns` resolves it. One kept zero, or a match of either code, also does.

**Tests.** `test_one_kind_of_zero_proves_nothing_about_the_other` in `tests/client/test_absent_names.py`; `test_code_that_a_column_of_numbers_has_reformatted_is_refused` and `test_codes_that_differ_in_a_kept_trailing_zero_are_distinct` there.
