# float_codes_matched_by_position

**Found by** the second files tester, a model. Codes stored as floats in `concept` were ignored, so the sides met by position.

**Cause.** Only integers counted as codes.

**Fix.** Whole floats count under a name of codes. Under any other name they may be statistics, such as `maximum`, and are still ignored.

**Test.** tests/formats/test_coordinates.py::test_whole_floats_are_codes_only_under_a_name_of_codes.
