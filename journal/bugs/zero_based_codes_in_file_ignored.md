# zero_based_codes_in_file_ignored

**Found by** the clients tester, a model. Files with `concept` = 0, 1, ... were matched by position after one was sorted.

**Cause.** Codes that equal the positions were dropped.

**Fix.** The rule of counter_override_differs_by_side.

**Test.** tests/client/test_coordinate_matching.py::test_scores_are_right_or_refused.
