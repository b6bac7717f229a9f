# Sharings survived the restore of an external etcd

**Found by** reading the code, by a model.

**Symptom.** A coordinator that was cut off from before a snapshot until after its restore kept the sharings in use. Their
records lacked later holders, so a sharing passed its holder limit.

**Cause.** Any running coordinator counted as a witness that the store had not gone back, but it notices only the loss of
writes that it has seen.

**Fix.** A coordinator reads an external etcd every second. After a gap of over 10 s it is no witness and records no holder.
It then does what a starting one does: it asks its peers for a witness, and without one deletes the sharings.

A snapshot, a new holder and a restore within 10 s still went unnoticed. A restore restarts every member and ends every watch. So an ended watch is
now a gap too, unless a member with a quorum reports the same process start time as before. A shard gets a sharing only after that check.
Waiting until every registered coordinator has seen a holder was rejected: it adds a round to each holder, and an evicted coordinator still needs this rule.
The Raft term was rejected, because a restored cluster can reach the same term.

**Cost.** An outage of an external etcd of over 10 s sends all shares again, and so does a restart of all its members, or of its only one. Each coordinator
reads each member's `/metrics` every 5 s. The 4 s lease was rejected as the limit, because healthy coordinators have lost leases under load.

**Tests.** `test_coordinator_that_was_cut_off_across_a_restore_keeps_no_sharing` in `tests/deploy/test_rollback.py`. In `tests/deploy/test_rollback_limits.py`,
`test_restore_within_a_short_outage_loses_no_holder` and `test_failover_within_an_external_etcd_keeps_the_sharings`. Two tests of the first file restarted
etcd to copy its disk, and expected the sharings to survive that. They now copy it while etcd is paused.
