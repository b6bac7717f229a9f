# category_name_becomes_row_ids_again

**Found by** the clients tester, a model. A repeating `cohort_name` labelled the rows, or had a file with `patient_id` refused. A regression of repeated_donor_names_dropped.

**Cause.** Only four names of sites counted as categories.

**Fix.** Beside a person's ID, no repeating name is a candidate. Alone, the names of wards, cohorts, studies and groups are categories too. Any other repeating
`*_name` still labels the rows: only its meaning distinguishes it from `donor_name`. The scores are the same.

**Test.** tests/formats/test_coordinates.py::test_repeated_names_of_groups_are_no_row_ids.
