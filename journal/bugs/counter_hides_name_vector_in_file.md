# counter_hides_name_vector_in_file

**Found by** the clients tester, a model. A counter hid `feature_name` if that was a data variable or a second dimension scale.

**Cause.** Only the attribute `coordinates` supplied other labels.

**Fix.** The rule of counter_override_differs_by_side. Such vectors are candidates.

**Test.** tests/client/test_coordinate_matching.py::test_vector_that_is_no_coordinate_identifies_the_features.
