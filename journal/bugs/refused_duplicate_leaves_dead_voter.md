# refused_duplicate_leaves_dead_voter

**Found by** a tester, a model, at 445f3ae. **Open.**

**Symptom.** With four etcd voters, a [duplicate](added_coordinator_reuses_live_name.md) of a coordinator that hosts no etcd joins as a voter, and is then refused. The next cold start waits for it.

**Cause.** `_wait_for_gate` holds a member only if it raises the quorum, so a fifth voter joins before the name is checked.

**Fix.** None was tried, because earlier changes to joins and cold starts lost data.

**Test.** None. The join runs concurrently with the check, so a strict expected failure could pass by chance.
