# group_patient_ids_lose_to_root

**Found by** the third files tester, a model. A Zarr group with its own integer variable `patient_id` got the root's row IDs. A regression of
zarr_inherited_codes_ignored.

**Cause.** The check of ancestor_coordinate_beats_own_labels compared only coordinates and text.

**Fix.** It also compares variables with an ID's name. Behind a link, it had also compared the inherited coordinate with itself.

**Test.** tests/formats/test_coordinates.py::test_own_integer_ids_that_contradict_an_ancestor_are_refused.
