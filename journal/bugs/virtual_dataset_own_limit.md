# A virtual dataset's own limit was ignored

**Found by** a comparison of two versions of the readers on seeded inputs ([trimming.md](../trimming.md)).

**Effect.** If an HDF5 virtual dataset had `valid_min` or `valid_max`, and all its sources had one `valid_range`, a cell beyond the dataset's own limit was read as a value, and not as missing.

**Cause.** The inherited `valid_range` took precedence over both single limits.

**Fix.** Each array's `valid_range` is split into its two limits first. A virtual dataset inherits only a limit that it lacks.

**Test.** tests/formats/test_container_storage.py::test_limit_of_a_virtual_dataset_precedes_the_range_of_its_sources.
