# item_numbers_matched_by_position

**Found by** the third files tester, a model. `item` = 3, 1, 4, 2 beside the positions was ignored.

**Cause.** Each permutation of a counter was taken for a rank.

**Fix.** Under a name of codes it is a candidate, and is refused if the counter fits too. See counter_override_differs_by_side.

**Test.** tests/client/test_coordinate_matching.py::test_codes_that_overlap_the_counter_are_refused.
