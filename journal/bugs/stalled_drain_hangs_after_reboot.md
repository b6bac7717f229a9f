# stalled_drain_hangs_after_reboot

**Found by** a tester, a model, at 81bf8f5. [A fix](stalled_drain_fills_disks.md) caused it.

**Symptom.** A retiring coordinator could not reach its peers, and another was down for 40 s. `retire` still waited 300 s after its return.

**Cause.** The stall moved each repair to the chunk's last holder for the rest of the drain, even if that was the retiring one.

**Fix.** After another 30 s without progress, the repairs return to the first holder.

**Test.** `test_stalled_drain_returns_to_the_first_holder` in `tests/coordinator/test_maintenance.py`.
