# one_based_feature_ids_shift_partial_model

**Found by** the third files tester, a model. `feature_id` = 1, 2, ... beside `feature` = 0, 1, ... was ignored, so a partial model shifted
by one. A regression of counter_override_differs_by_side.

**Cause.** Each auxiliary counter was dropped.

**Fix.** Both are candidates, and a model that fits both in two orders is refused. See counter_override_differs_by_side.

**Test.** tests/client/test_coordinate_matching.py::test_codes_that_overlap_the_counter_are_refused.
