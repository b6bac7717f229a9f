# A returning coordinator lowered T that a founder had raised

**Found by** the tester of the access fixes, a model.

**Symptom.** A new store took T = 2 from an old file, and 30 from another host's configuration. A fourth coordinator, whose file held an earlier
change to 5, then lowered T to 5.

**Cause.** A policy that was written back from a file kept that file's dates, and a founder's stricter value did not date it. So any later change outranked both.

**Fix.** Both now set `combined_at`, so a change from before the store's creation can only make the policy stricter, as documented.

**Cost.** If the store is lost, a weakening that one host of etcd missed must be repeated.

**Tests.** `test_change_from_before_a_new_store_lowers_no_founder_policy` and `test_old_weakening_does_not_lower_a_policy_that_was_written_back` in
`tests/deploy/test_access_merges.py`.
