# A restore dropped renewals that workers had not fetched

**Found by** reading the code, by a model.

**Symptom.** A worker that was renewed before a restore got no new certificate after it.

**Cause.** Renewals are records that no backup holds.

**Fix.** `cluster restore` repeats them from the registry. Adding them to the backup was rejected: it lacks later ones,
and would renew another cluster's workers of the same names. After `Client.restore_backup`, the next `reconcile` renews
them.

**Test.** `test_restore_repeats_a_renewal_that_the_worker_has_not_fetched` in `tests/deploy/test_fleet_changes.py`.
