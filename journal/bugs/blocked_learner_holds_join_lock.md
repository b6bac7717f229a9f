# A member that could not catch up held the join lock

**Found by** the storage tester, a model.

**Symptom.** With one member's peer port blocked, the restart of another stopped the cluster for 316 s.

**Cause.** The learner renewed the lock throughout a timeout of 300 s, with no check of its progress.

**Fix.** A learner that neither answers nor changes its database for 10 s is killed, and logs `etcd_learner_stalled`. The timeout grows by 1 s for each 10 MiB, which etcd indexes silently.
A first timeout of 5 s killed healthy learners: after a snapshot, one can be silent for 6 s.

**Same mistake.** A frozen learner, and a promotion, which had no timeout and now has 15 s.

**Test.** `test_frozen_learner_releases_the_lock` in `tests/metadata/test_etcd_replacement.py`.
