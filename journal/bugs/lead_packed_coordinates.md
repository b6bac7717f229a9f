# lead_packed_coordinates

**Found by** a tester, a model, as a lead. A coordinate with `add_offset` gave its stored integers as row IDs.

**Cause.** Only the matrix was decoded.

**Fix.** Vectors go through the same decoder, so they read as in xarray, and a fill value is a missing ID.

**Test.** tests/formats/test_container_labels.py::test_packed_coordinate_is_unpacked.
