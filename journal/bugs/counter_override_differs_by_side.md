# counter_override_differs_by_side

**Found by** the third files tester, a model. With the same coordinates on both sides, reordered or selected weights gave wrong scores or a
refusal. A regression of one_based_coordinate_hides_feature_names.

**Cause.** Only the side that was still a counter took its auxiliary labels.

**Fix.** Auxiliary numbers that overlap the counter are refused. Open: with names, such a pair is still refused until the option names one
coordinate, so the tester's script exits with 1. To override a permuted counter too would match weights by position with pandas' default
names, and to undo the override would bring back wrong scores.

**Test.** tests/formats/test_coordinates.py::test_codes_that_overlap_the_counter_are_refused, and the expected failure after it.
