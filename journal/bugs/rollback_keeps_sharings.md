# Sharings survived the restore of an external etcd

**Found by** reading the code, by a model.

**Symptom.** A coordinator that was cut off from before a snapshot until after its restore kept the sharings in use. Their
records lacked later holders, so a sharing passed its holder limit.

**Cause.** Any running coordinator counted as a witness that the store had not gone back, but it notices only the loss of
writes that it has seen.

**Fix.** A coordinator reads an external etcd every second. After a gap of over 10 s it is no witness and records no holder.
It then does what a starting one does: it asks its peers for a witness, and without one deletes the sharings.

**Cost.** An outage of an external etcd of over 10 s sends all shares again. A snapshot, a new holder and a restore that
all fall within a gap of 10 s remain unnoticed by that coordinator. The 4 s lease was rejected as the limit, because
healthy coordinators have lost leases under load.

**Test.** `test_coordinator_that_was_cut_off_across_a_restore_keeps_no_sharing` in `tests/deploy/test_rollback.py`.

**Open.** `test_restore_within_a_short_outage_loses_no_holder` in `tests/deploy/test_rollback_limits.py` is an expected failure. Counting every
broken connection as a gap would close it, but each restart of etcd would then send all shares again. Untried: record a holder only once
every registered coordinator has seen it or has lost its lease, and count a lost lease with a broken watch as a gap.
