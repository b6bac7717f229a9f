# A local cluster did not open after two policy changes

**Found by** the operator tester, a model.

**Symptom.** The coordinator exited, because its configuration disagreed with the policy.

**Cause.** Each start wrote `coordinator.toml` from `cluster.json`, which a client's change does not reach. The file
then matched neither the admission nor the policy.

**Fix.** A start takes the latest policy from the coordinators' `access-state.json`. A coordinator also accepts a
configuration that equals its own saved policy, which covers a crash just after a change.

**Test.** `test_cluster_opens_after_each_of_several_policy_changes` in `tests/deploy/test_local_reopening.py`.
