# After an upgrade, an abandoned upload was never deleted

**Found by** the tester of the storage fixes, a model.

**Symptom.** The status reported chunks of another store, and there was none.

**Cause.** Without a checkpoint, the first fix of K22 recognized the store only if it referenced one of the files.

**Fix.** It recognizes the store by this coordinator's inventory record, which an empty store lacks. The checkpoint is
saved before the first inventory.

**Test.** `tests/coordinator/test_disk_faults.py::test_upgrade_preserves_nothing_if_the_store_knows_the_coordinator`.
