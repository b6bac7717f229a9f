# Decimal commas after line 200 did not make `7.500` ambiguous

**Found by** a tester, a model, on 0.5.0. The fix of [long_table_reads_unlisted_codes](long_table_reads_unlisted_codes.md) caused it.

**Symptom.** A German long table, sorted by code, had an unlisted `13,5` and a used `7.500`. Its scores were 1,000 times too low.

**Cause.** Unused cells were examined only in the first 200 lines, and `,5` and `1 234,5` did not count.

**Fix.** [The whole file is scanned.](../decimal-mark-of-long-tables.md) Both spellings count.

**Same mistake.** An unused column of a wide table may be empty in its first lines. The pass now looks for its decimal commas while no value of the sample shows the mark.

**Tests.** `test_decimal_mark_does_not_depend_on_the_order_of_rows` in `tests/formats/test_long_tables.py`; `test_late_decimal_comma_of_an_unread_column_makes_a_dot_ambiguous` in `tests/formats/test_text_shapes.py`.
