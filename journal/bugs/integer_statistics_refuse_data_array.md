# integer_statistics_refuse_data_array

**Found by** the clients tester, a model. A coordinate such as `n_observed` had a valid array refused.

**Cause.** The reader refused it, or took it for the labels, before the other side was known.

**Fix.** The rule of counter_override_differs_by_side.

**Test.** tests/client/test_coordinate_matching.py::test_coordinate_of_one_side_does_not_change_the_order.
