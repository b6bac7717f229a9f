# unlabelled_data_array_gets_counter

**Found by** the clients tester, a model. A coordinate such as `importance_order` reordered a `DataArray` that had no coordinate.

**Cause.** xarray's default index counted as labels.

**Fix.** The rule of counter_override_differs_by_side. That index is no candidate.

**Test.** tests/client/test_coordinate_matching.py::test_coordinate_of_one_side_does_not_change_the_order.
