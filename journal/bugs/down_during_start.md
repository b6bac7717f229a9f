# `cluster down` during `cluster up` stopped nothing

**Found by** the operator tester, a model.

**Symptom.** It printed "No cluster is running", and the cluster went on to serve.

**Cause.** The PID file was written only once the cluster was ready.

**Fix.** It is written before the first node starts, with a mark until the cluster is ready. `down` waits for it while
the directory is locked, and fails if a `LocalCluster` holds the directory.

**Test.** `test_down_stops_a_cluster_that_is_starting` and `test_down_fails_for_a_directory_of_a_local_cluster_object`
in `tests/deploy/test_local_reopening.py`.
