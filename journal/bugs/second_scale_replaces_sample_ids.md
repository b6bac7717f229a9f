# second_scale_replaces_sample_ids

**Found by** the second files tester, a model. `visit_time` became the row IDs beside a `sample_id` of positions or floats. A regression of
container_row_ids_wrong_or_lost.

**Cause.** Only a person's name preceded the test of the values.

**Fix.** For patients, distinct values under an ID's name come next.

**Test.** tests/formats/test_coordinates.py::test_scale_with_an_id_name_precedes_distinct_integers.
