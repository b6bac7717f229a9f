# site_name_becomes_row_ids

**Found by** the second files tester, a model. A repeating `site_name` became the row IDs.

**Cause.** Each name that ends in `name` was exempt from the rule for categories.

**Fix.** The rest of the name must denote rows or persons.

**Test.** tests/formats/test_coordinates.py::test_repeated_names_are_row_ids_only_if_they_name_the_rows.
