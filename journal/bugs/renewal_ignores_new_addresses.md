# A worker asked only its initial addresses for renewals

**Found by** the operator tester, a model.

**Symptom.** After its initial coordinator was retired, a renewed worker exited at its old expiry.

**Cause.** The shards' addresses that a worker learns give no API port, and did not reach the renewal thread.

**Fix.** `Peers` also names the coordinators' API addresses, and the renewal asks those and the configured ones.

**Test.** `test_worker_fetches_its_renewal_from_a_coordinator_that_it_has_learned` in
`tests/deploy/test_fleet_changes.py`.
