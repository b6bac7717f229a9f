# zarr_inherited_codes_ignored

**Found by** the files tester, a model. Integer feature codes in the root of a `DataTree` were ignored, so the weights were matched by position.

**Cause.** A coordinate was looked for only in the array's own group.

**Fix.** The nearest ancestor that has it with the axis's length counts, for auxiliary coordinates too.

**Test.** tests/formats/test_coordinates.py::test_zarr_group_inherits_coordinates.
