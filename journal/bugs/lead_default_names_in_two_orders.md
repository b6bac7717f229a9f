# lead_default_names_in_two_orders

**Found by** a tester (a model), by reading.

**How it showed.** On a running cluster, cohorts with the columns `0, 1` and `1, 0` both met one array of weights by position. So did one array and two models with those row IDs.

**Cause.** `OrderChecker` left out every input with default names.

**Fix.** Default names conflict with the same numbers in another order. They still conflict with no other names, so a frame with default names beside a named cohort is scored as before.

**Test.** `tests/cli/test_batch_versions.py`: `test_default_names_in_two_orders_never_meet_one_array`.
