# auxiliary_counter_hides_codes

**Found by** the clients tester, a model. An auxiliary `index` replaced `concept`, so the sides were matched by position.

**Cause.** An ID's name took precedence over codes.

**Fix.** The rule of counter_override_differs_by_side.

**Test.** tests/client/test_coordinate_matching.py::test_scores_are_right_or_refused.
