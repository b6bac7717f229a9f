# linked_zarr_subgroup_loses_coordinates

**Found by** the second batch tester, a model, as a lead. A symbolic link to a Zarr subgroup lost the inherited names of its features, and was
matched by position.

**Cause.** The linked group was taken for the root of its store.

**Fix.** The groups above the link's target give the coordinates that it lacks.

**Test.** tests/formats/test_coordinates.py::test_link_to_a_zarr_subgroup_inherits_coordinates.
