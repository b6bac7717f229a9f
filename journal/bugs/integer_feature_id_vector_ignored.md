# integer_feature_id_vector_ignored

**Found by** the clients tester, a model. An integer `feature_id` beside the matrix was ignored, so weights with those codes met it by position.

**Cause.** Only vectors of text were labels.

**Fix.** The rule of counter_override_differs_by_side. Integers with a label's name are candidates. Like text, they now refuse a table of weights that lacks them, unless `match_by_position` is set.

**Test.** tests/client/test_coordinate_matching.py::test_vector_that_is_no_coordinate_identifies_the_features.
