# fill_list_decimal_comma

**Found by** the client tester, a model. `troponin=0,04` filled 0.

**Cause.** The item `04` got an empty name, and unknown names are ignored.

**Fix.** An item without a name is refused, and so is a repeated name, also in a table.

**Test.** tests/formats/test_options.py::test_no_item_of_a_fill_list_is_dropped.
