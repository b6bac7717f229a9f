# repeated_donor_names_dropped

**Found by** the third files tester, a model. Repeated `donor_names` no longer labelled the rows. A regression of site_name_becomes_row_ids.

**Cause.** Its fix listed the names of persons, and no such list is complete.

**Fix.** That list is removed. Only the names of sites count as categories.

**Test.** tests/formats/test_coordinates.py::test_repeated_names_are_row_ids_only_if_they_name_the_rows.
