# valid_range_in_real_units

**Found by** the scores tester, a model. A `valid_range` in real units marked valid packed cells as missing, and they were filled.

**Cause.** The range was always compared with the stored integers.

**Fix.** A range in the stored type still is. With another type, the array is refused if the two readings differ in a cell. Applying a float range
after unpacking was rejected: writers also store packed limits as floats, and a sentinel would then be scored. It covers `valid_min`, `valid_max` and
Zarr.

**Test.** tests/formats/test_container_labels.py::test_range_in_real_units_hides_no_packed_value.
