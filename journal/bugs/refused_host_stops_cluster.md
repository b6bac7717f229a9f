# A replacement host that was refused had already become a voter

**Found by** the operator tester, a model.

**Symptom.** With one host dead, its replacement joined etcd and then exited on an outdated policy. Two of four voters
remained.

**Cause.** The member joined before the coordinator's start-up checks.

**Fix.** A new member that would raise the quorum waits until its coordinator is admitted and its ports are open. The
coordinator registers afterwards. Leaving etcd at the exit was rejected: the others would already list the member, and
wait for it at a cold start.

**Same mistake.** The wait covers every failure before the registration. The status names an unavailable member whose
coordinator it does not list.

**Test.** `tests/deploy/test_coordinator_starts.py::test_refused_etcd_host_does_not_become_a_voter`.
