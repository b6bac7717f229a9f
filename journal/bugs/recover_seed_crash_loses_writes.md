# A crash of the seed during `coordinator recover` lost its writes

**Found by** the operator tester, a model.

**Symptom.** The elected member was killed and restarted after 2 s. The other survivor seeded from its older log.

**Cause.** The request named no members, so any peer that was unreachable for 3 s was omitted.

**Fix.** The request lists the members that the command reached. The election adds each that it reaches later, and omits
none of them. A longer timeout was the first draft, and was dropped: it proves nothing. The cost is that `recover` must
be repeated if such a member stops for good.

**Tests.** `tests/metadata/test_etcd_election.py::test_member_that_was_reachable_is_omitted_only_by_a_new_request`.
