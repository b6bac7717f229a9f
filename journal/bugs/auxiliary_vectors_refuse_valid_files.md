# auxiliary_vectors_refuse_valid_files

**Found by** the second files tester, a model. Files with a `visit_id`, or with repeating units, were refused. A regression of
container_row_ids_wrong_or_lost.

**Cause.** A person's name had no precedence, NaNs counted as distinct, and categories competed with the names of features.

**Fix.** Each of the three is corrected.

**Test.** tests/formats/test_coordinates.py::test_visit_id_does_not_make_the_rows_ambiguous, and the next.
