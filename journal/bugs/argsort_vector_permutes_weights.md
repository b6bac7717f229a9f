# argsort_vector_permutes_weights

**Found by** the tester of the coordinate rule, a model. An argsort that was saved as `top_features` reordered the weights. A regression of integer_feature_id_vector_ignored.

**Cause.** Its name counted as a label's, so it met default names and row numbers.

**Fix.** Numbers with such a prefix are candidates only as coordinates. Other small numbers beside a matrix are refused against a mere counter.

**Test.** tests/client/test_coordinate_matching.py::test_argsort_beside_a_matrix_does_not_reorder_it.
