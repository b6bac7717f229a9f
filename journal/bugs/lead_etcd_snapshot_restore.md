# `etcdctl snapshot restore`, and a restore behind a load balancer

**Found by** reading the code, by a model. **Ruled out.**

**Tried.** Three external members of etcd 3.4.23 were restored from a snapshot, with the coordinators stopped and running, directly and behind a TCP balancer. Four uploads, a revocation and an
exclusion followed the snapshot. Two more runs behind the balancer had no such writes, one with new member IDs and one with the old.

**Result.** In all six, the sharings were deleted and the products were exact. Running coordinators noticed the lost writes. The revocation, the exclusion and both copies of the later chunks remained.
No code changed, so there is no test. A balancer that sends connections to the old and the restored cluster at once was not tried.
