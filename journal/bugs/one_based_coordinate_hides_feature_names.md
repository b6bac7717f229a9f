# one_based_coordinate_hides_feature_names

**Found by** the second files tester, a model. Beside the coordinate 1, 2, ... or 0.0, 1.0, ..., `feature_name` was ignored.

**Cause.** Only integers from 0 counted as positions.

**Fix.** All these counters do. One from 1 gives way only to a label's name.

**Test.** tests/formats/test_coordinates.py::test_no_counter_hides_the_names_of_features.
