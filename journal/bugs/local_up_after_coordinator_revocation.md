# A cold start waited for a revoked coordinator

**Found by** the tester of the access fixes, a model.

**Symptom.** After one of three coordinators was revoked, `cluster up` failed after 300 s. On separate machines, a cold start needed `coordinator recover`.

**Cause.** A revoked member counted as an unreadable log only while it ran. Once it had exited, the election waited for it.

**Fix.** An unreachable member with a revoked etcd certificate counts as an unreadable log too. The others start if a majority of all members has readable logs.

**Limit.** A stopped member is known only by name. After the restore of another cluster's backup in which that name was revoked, a cold start
also goes ahead without the valid member of that name, from a majority of logs.

**Test.** `test_local_cluster_reopens_after_a_revocation_and_a_refused_second_one` in `tests/deploy/test_coordinator_revocation.py`.
