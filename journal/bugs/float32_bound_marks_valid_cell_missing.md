# float32_bound_marks_valid_cell_missing

**Found by** the client tester, a model. A float32 cell at a float64 `valid_range` limit was filled.

**Cause.** They were compared in float64.

**Fix.** The limits are rounded to the cells' type.

**Test.** tests/formats/test_container_labels.py::test_float32_cell_at_a_float64_limit_is_valid.
