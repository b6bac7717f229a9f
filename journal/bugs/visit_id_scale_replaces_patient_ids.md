# visit_id_scale_replaces_patient_ids

**Found by** the third files tester, a model. A second scale `visit_id` replaced `barcode`. A regression of
second_scale_replaces_sample_ids.

**Cause.** An ID's name outranked the order of the scales.

**Fix.** The first scale that passes either test is taken.

**Test.** tests/formats/test_coordinates.py::test_second_scale_with_an_id_name_does_not_replace_the_first.
