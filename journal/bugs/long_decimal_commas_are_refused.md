# A valid long table with decimal commas was refused

**Found by** a tester, a model, on 0.5.0. The second fix of [unlisted_code_sets_decimal_mark](unlisted_code_sets_decimal_mark.md) caused it.

**Symptom.** "'5,5' is not a number", if the first used values were whole.

**Cause.** The first segment with a used value fixed the format, even if it showed no mark.

**Fix.** [The whole file is scanned.](../decimal-mark-of-long-tables.md)

**Test.** `test_decimal_mark_does_not_depend_on_the_order_of_rows` in `tests/formats/test_long_tables.py`.
