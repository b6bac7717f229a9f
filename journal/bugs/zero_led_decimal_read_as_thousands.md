# zero_led_decimal_read_as_thousands

**Found by** the client tester, a model. `0.875` was 875 once another cell had made the dot a thousands separator.

**Cause.** The pattern that removes separators accepted a leading 0.

**Fix.** It does not, so the cell is refused, with a sign, a comma or an explicit `thousands` too.

**Test.** tests/formats/test_text_shapes.py::test_leading_zero_is_no_group_of_thousands.
