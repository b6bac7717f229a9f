# differing_names_fall_back_to_counter

**Found by** the tester of the coordinate rule, a model. Two arrays that number their features from 1 were matched by position if one name differed.

**Cause.** Without a pair of names, both sides kept their counters as labels.

**Fix.** Names that overlap in part are refused. Disjoint ones need `match_by_position`.

**Test.** tests/client/test_coordinate_matching.py::test_names_that_differ_are_not_matched_by_their_counters.
