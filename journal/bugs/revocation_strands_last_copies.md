# Revoking two coordinators made data unreadable for good

**Found by** the tester of the access fixes, a model.

**Symptom.** Two of five coordinators were revoked within 10 s. Both commands succeeded, and 4 of 40 matrices had no readable copy.

**Cause.** Since [its fix](revoked_coordinator_serves.md), a revoked coordinator exits and never starts again. The command refused only a sole coordinator.

**Fix.** `credential revoke coordinator` first reads the status, under a lock on the authority. It refuses while chunks lack a copy or an earlier revoked
coordinator still runs or holds chunks, if fewer than two others would remain, or if etcd would lose its quorum. `--force` skips that.

The API had no such check, because the store cannot map a serial to a coordinator. Each coordinator now reports its serial, so a bare serial gets
the same check, and is stored with its name. A revocation that names its role is taken as checked, since the registry sends those. Two requests at the same instant are not serialized.

**Leads.** Images from before the replacement of two coordinators [got both revocations](image_restore_strands_chunks.md). Not reproduced:
a revoked coordinator that is started during a cold start waits instead of exiting.

**Tests.** `tests/deploy/test_coordinator_revocation.py`.
