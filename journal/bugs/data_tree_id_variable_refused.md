# data_tree_id_variable_refused

**Found by** the clients tester, a model. A DataTree whose group has a `visit_id` or a `panel_id` was refused. A regression of ancestor_coordinate_beats_own_labels.

**Cause.** Each variable with an ID's name contradicted the inherited coordinate.

**Fix.** If no ancestor has a matrix of its own, only numbers with a person's name do. IDs of features that repeat never do.

**Test.** tests/formats/test_coordinates.py::test_id_variable_does_not_contradict_the_coordinates_of_a_data_tree.
