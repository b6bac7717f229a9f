# lead_default_names_with_a_gap

**Found by** a tester, a model, as a lead. After `ignore_columns`, pandas' default names 1, 3, 4 met the weights of 1, 2, 3 by position.

**Cause.** Row IDs that count from 1 were always taken for R's row numbers.

**Fix.** They may equally be labels, so the client and the server refuse the pair unless `match_by_position` is set. Row IDs from 0 are still positions.
The reader version is now 3, so a rerun keeps no such output.

**Test.** tests/client/test_matching.py::test_counter_from_one_does_not_meet_default_names_with_a_gap, and one in tests/api/test_product_guards.py.
