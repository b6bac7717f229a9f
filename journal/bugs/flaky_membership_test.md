# flaky_membership_test

**Found by** CI, which refused a submission for it, and traced by a tester (a model).

**How it showed.** `test_paused_coordinator_loses_its_fence_and_a_crashed_one_is_evicted` timed out at its start. CI's log has
"Address already in use" for one member's etcd port.

**Cause.** The fixture drew each member's ports at random and reserved none, so two members, or a member and a stopped local cluster, could get the same ones.
The test also polled for a growing count of connections to equal 3.

**Fix.** `EtcdCluster` holds a `PortReserver` until it ends, and every endpoint comes from it. The test waits for at least 3 connections.

**Test.** The same one, in `tests/metadata/test_membership.py`.
