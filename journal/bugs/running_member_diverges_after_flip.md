# One flipped bit in a running member split the store

**Found by** the tester of the operator's tools, a model. Fixed by [majority agreement](../etcd-majority.md), which replaced the first fix below.

**Symptom.** Both sides confirmed uploads and reported healthy replication. After a restart, 10 of 20 were lost.

**Cause.** Each member evaluates a transaction's comparisons on its own database, and no checksum covers a row's revision.

**First fix.** A coordinator confirms each write by reading its history key from a second hosted member. If that is disputed, it stops serving, since its mirror would confirm the write to a retry.
Every 2 s a member compares its last history write with a peer's, and joins again if two differ. etcd's own check was rejected, by reading: its alarm stops all members.

**Cost.** One more read for each write. A frozen member delays a write by 0.15 s once, and by over 1 s each if no other member's client port answers. The write then counts unconfirmed.

**What that left open.** Until that comparison, the damaged member's coordinator can answer a stale read. A second member's revision does not close that, because a later write can raise the mirror to it.
An exact check needs two sequential remote reads for each request, and was not tried. A cluster of two has no majority, so both coordinators stop at their next write.
An external etcd is not checked, because its other members may be unreachable.

**Tests.** `tests/metadata/test_etcd_majority.py`, and the two `test_diverged_member_*` in `tests/metadata/test_etcd_damage.py`.
