# `recover` on an old host replaced the live cluster's store (K101, K6)

**Found by** the tester of the operator's tools, a model.

**Symptom.** Both healthy coordinators stopped serving. After their restarts they joined the old store, which listed 0 of 10 matrices.

**Cause.** Coordinators compared their store with whatever answered at a known URL, and a restarted member joined any quorum.

**Fix.** Only a voter that no recovery separates from the cluster is compared, and a coordinator keeps its voters while one of them has a quorum. A member whose directory holds a transaction that the store lacks joins only
if the store's voters are a majority of its list, or one of them was a candidate in its election. Otherwise it and its coordinator wait, and name both ways out.

**Same mistake.** K6: `recover` beside a majority that runs behind a partition. Writes that a recovery gives up now stay in `foreign-*`.

A second tester, a model, showed that a first fix still compared a recovered member that had kept its ID (`test_voter_that_has_recovered_alone_stops_no_coordinator`).

**Limit.** `recover` cannot be refused on a host that reaches no live member. If that host still knows the live members' IDs, its etcd tells them that they are removed, and they exit.
They then wait with their directories until the operator follows the message.

**Cost.** After a recovery without a majority, a returning member with further writes needs one step by hand.

**Tests.** `test_write_of_a_second_cluster_at_a_known_url_stops_no_coordinator`, `test_majority_does_not_join_a_member_that_has_recovered_alone`
and `test_writes_that_a_recovery_gave_up_can_be_brought_back` in `tests/metadata/test_etcd_replacement.py`.
