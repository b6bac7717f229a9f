# A refused host became a voter during a cold start

**Found by** the tester of the operator's tools, a model.

**Symptom.** A fourth host joined, and exited on its outdated policy. One more crash then stopped the cluster.

**Cause.** [The wait for admission](refused_host_stops_cluster.md) counted only the present voters, and not the members that were about to rejoin.

**Fix.** A member that has never voted also waits if its list has an odd number of others. No coordinator starts without a second voter, so it
takes that role if no other member has within 15 s.

**Cost.** Four hosts that all start on empty disks take 15 s longer.

**Test.** `test_fourth_host_waits_for_its_admission_while_others_rejoin` in `tests/metadata/test_etcd_operations.py`.
