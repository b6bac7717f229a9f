# restarted_drain_makes_third_copies

**Found by** a tester, a model, at 44d1339. **Open.** [A fix](stalled_drain_hangs_after_reboot.md) caused it.

**Symptom.** A peer restarted while a retirement waited for disk space. Then 7 to 9 of about 80 chunks gained a third copy, and the drain took about 62 s, against 27.

**Cause.** Each holder alternates the repairer by its own timer, which a restart resets.

**Fix.** None was tried. The earlier fix stays, because its bug was a wait without end.

**Test.** `test_holders_agree_on_a_stalled_drain_after_a_restart` in `tests/coordinator/test_maintenance.py`, a strict xfail.
