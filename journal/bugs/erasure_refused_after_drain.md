# An erasure was refused just after the coordinator was reported as drained

**Found by** two tests on busy cores.

**Symptom.** `can_stop` was true, and the erasure that followed failed with "is not drained". So did `coordinator retire`.

**Cause.** The erasure took one new sample of a state that can go back for a moment. Which input changed was not recorded:
the candidates are a report that timed out before, a new registration, and a last block.

**Fix.** The erasure of a retiring coordinator samples for up to 5 s, and `coordinator retire` waits for the drain again.

**Test.** `test_erasure_is_accepted_if_a_drained_coordinator_seems_busy_for_a_moment` in `tests/deploy/test_retirement.py`.
