# A cold start waited for a revoked coordinator

**Found by** the tester of the access fixes, a model.

**Symptom.** After one of three coordinators was revoked, `cluster up` failed after 300 s. On separate machines, a cold start needed `coordinator recover`.

**Cause.** A revoked member counted as an unreadable log only while it ran. Once it had exited, the election waited for it.

**Fix.** An unreachable member with a revoked etcd certificate counts as an unreadable log too. The others start if a majority of all members has readable logs.

**Regressions.** [An empty disk seeded alone](empty_disk_seeds_past_revoked_names.md), and [one restart hung](restart_after_revocation_hangs.md).

**Test.** `test_local_cluster_reopens_after_a_revocation_and_a_refused_second_one` in `tests/deploy/test_coordinator_revocation.py`.
