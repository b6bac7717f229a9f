# Saved revocations stopped both holders of a chunk

**Found by** the tester of the operator's fixes, a model, in a fix that was not released.

**Symptom.** An external etcd and all data disks went back, and 10 of 60 matrices were unreadable.

**Cause.** [A fix](etcd_restore_readmits_revoked_coordinators.md) assumed that a coordinator which knows a revocation has copied those chunks. `access-state.json` outlasts the data disk.

**Fix.** It was undone.

**Test.** The strict expected failure `test_restored_external_etcd_readmits_no_revoked_holder` fails with that fix.
