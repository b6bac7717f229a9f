# data_array_site_id_labels_rows

**Found by** the tester of the format fixes, a model. An auxiliary `site_id` replaced a `DataArray`'s patients 0, 1, ..., or made it refused. A
regression of xarray_coordinates_dropped.

**Cause.** The coordinate 0, 1, ... was taken for an absent one, and any ID's name was accepted although its values repeated.

**Fix.** Patients keep their dimension coordinate. Without one, an ID must be distinct or be named like a person's. Features still prefer names to 0,
1, ..., which would match them by position.

**Test.** tests/formats/test_container_labels.py::test_auxiliary_coordinate_does_not_replace_the_patients.
