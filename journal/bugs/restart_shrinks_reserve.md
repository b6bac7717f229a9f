# A start on a full disk shrinks the reserve, so the next start fails

**Found by** the tester of the etcd fixes, a model. **Open.** It loses no data, and 0.4.0 has it too.

**Symptom.** Another program kept the disks full, and the power failed twice. The second cold start got no second voter until an operator freed space.

**Cause.** The reserve leaves 128 MiB free for the running member, so it returns to only 32 of its 160 MiB. The other program takes the rest.

**Not tried.** Without that free space the running member could not grow its database or start a log file. A reserve for both needs about twice the space, and still shrinks at each such start.

**Test.** The expected failure `test_reserve_returns_after_a_start_on_a_full_disk` in `tests/metadata/test_etcd_operations.py`.
