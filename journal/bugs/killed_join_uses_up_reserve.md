# A join that was killed on a full disk used up the reserve

**Found by** the storage tester, a model.

**Symptom.** Every later join failed for lack of the 122 MiB in the killed learner's directory.

**Cause.** Only an exit callback or a successful join deleted that directory.

**Fix.** Each start first deletes the directories whose logs show no promotion.

**Same mistake.** A kill just after the promotion leaves two voters' directories. Each start now deletes their preallocated, empty log files, which frees 61 MiB in each.

**Test.** `test_join_deletes_what_a_killed_learner_has_left` in `tests/metadata/test_etcd_replacement.py`.
