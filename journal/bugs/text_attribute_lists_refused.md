# text_attribute_lists_refused

**Found by** the third files tester, a model. `-9,-8` and the range `0,100` were refused. A regression of
text_missing_value_of_integers_ignored.

**Cause.** A comma needed a space after it, and a list had at most two numbers.

**Fix.** A comma separates numbers wherever it cannot be a decimal mark.

**Test.** tests/formats/test_container_storage.py::test_text_attributes_are_read_as_numbers.
