# `cluster up` weakened the policy

**Found by** the operator tester, a model.

**Symptom.** `--max-holder-ratio 3` replaced a stored ratio of 1, with no message.

**Cause.** The start called `set_policy` with `allow_weaker`.

**Fix.** A weaker ratio is refused before any node starts, for `LocalCluster` too.

**Test.** `test_arguments_of_a_reopened_cluster_do_not_weaken_its_policy` in `tests/deploy/test_local_reopening.py`.
