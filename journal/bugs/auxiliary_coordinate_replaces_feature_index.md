# auxiliary_coordinate_replaces_feature_index

**Found by** the second files tester, a model. Beside `feature` = 0, 1, ..., a `rank` reordered the weights, and `units` had the file
refused. A regression of range_coordinate_hides_feature_names.

**Cause.** Any distinct text or integers replaced the positions.

**Fix.** Permutations of the positions, ranks, units and repeating IDs do not. Of several candidates one is taken, because a wrong choice
among the rest can only be refused at alignment. A list of accepted names was rejected: names under `analyte` would be matched by position
again.

**Test.** tests/formats/test_coordinates.py::test_unrelated_coordinate_does_not_replace_the_positions_of_features, and the next two.
