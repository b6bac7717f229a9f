# A power loss could restore a deleted list of chunks

**Found by** a tester, a model, by reading. Tests with a simulated power loss confirmed it; it was not run on real processes. No release has it.

**Symptom.** Both cases need a start on another metadata store, and a power loss before the file system commits the directory by itself.

- A restore made the present store use every preserved file, so `unreferenced.txt` was deleted. When it returned, a start on the former store took the files for its own, and a deletion there lost the restored matrix.
- An operator's deletion of `preserved.txt` was undone, so released plaintext that collection had not yet durably deleted was preserved again.

**Cause.** The deletions of both lists relied on the directory's fsync after the checkpoint's rename. [The checkpoint is now written in place](../control-plane.md#a-tiny-job), without that fsync.

**Fix.** The directory is synchronized before a process's first checkpoint, and whenever a list has changed. A checkpoint with unchanged lists costs nothing more.

**Tests.** `test_power_loss_restores_no_list_that_releases_a_restored_matrix` and `test_power_loss_does_not_undo_an_operators_release` in `tests/coordinator/test_disk_faults.py`.
