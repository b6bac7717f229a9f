# After a restore, one old disk at a cold start deleted everything stored since

**Found by** the operator tester, a model.

**Symptom.** A member with its disk from before the restore became the seed, and 30 later matrices were lost.

**Cause.** Logs of different etcd clusters were ranked by term and index.

**Fix.** Members compare the cluster ID of their logs. That of a majority counts; otherwise they wait for `recover`. A
join renames another cluster's directory, and does not delete it. Raising a new cluster's term to the time was rejected:
a start on unmounted disks would then outrank the real logs.

**Tests.** The two tests of several clusters in `tests/metadata/test_etcd_election.py`, and
`test_log_of_another_cluster_survives_a_join` in `tests/metadata/test_etcd_damage.py`.
