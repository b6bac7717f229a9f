# range_coordinate_hides_feature_names

**Found by** the files tester, a model. With the coordinate `feature` = 0, 1, ..., the names or codes in another coordinate were ignored.

**Cause.** Files took the positions as labels, and in a `DataArray` they had an ID's name.

**Fix.** Positions give way to an auxiliary coordinate of names or codes.

**Test.** tests/formats/test_coordinates.py::test_positions_do_not_hide_the_names_of_features.
