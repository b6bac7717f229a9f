# text_missing_value_of_integers_ignored

**Found by** the second files tester, a model. With `missing_value="-999"`, an integer array was scored with -999.

**Cause.** Integers were compared with text.

**Fix.** Text in `missing_value` and the ranges is parsed. Text without a digit declares nothing, and any other that is not one or two
numbers is refused.

**Test.** tests/formats/test_container_storage.py::test_text_attributes_are_read_as_numbers.
