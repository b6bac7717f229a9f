# restore_fails_on_healthy_cluster

**Found by** a tester, a model, at ad38b17. [A fix](restore_finishes_before_inventory.md) caused it.

**Symptom.** With one API port blocked, a repeated restore reported missing copies that existed.

**Cause.** The client cannot list that coordinator's files, and does not learn which holders repair adds.

**Fix.** If a coordinator is still silent after 30 s without progress, the status alone decides.

**Cost.** Such a restore takes those 30 s.

**Test.** `test_restore_accepts_repaired_copies_on_a_silent_coordinator` in `tests/deploy/test_restore_copies.py`.
