# ancestor_coordinate_beats_own_labels

**Found by** the second files tester, a model. A Zarr group got the root's patients or features instead of its own. A regression of
zarr_inherited_codes_ignored.

**Cause.** An inherited coordinate ended the search.

**Fix.** The file is refused if the two differ, because `open_zarr` shows one and `open_datatree` the other.

**Test.** tests/formats/test_coordinates.py::test_own_labels_that_contradict_an_ancestor_are_refused.
