# Two frozen workers of twenty tripled a job's time

**Found by** the workers tester, a model.

**Symptom.** With 2 of a job's 11 recipients stopped by SIGSTOP, the job took 2.2 to 3.2 times as long.

**Cause.** Each tile waited for 90% of its recipients to have room, for up to ten times its build time. A tenth of the
fleet was 18% of them, so every tile waited in full.

**Fix.** If a wait ends with at most a tenth of the fleet still blocked, no tile waits for those workers until they have
completed a transfer. With more blocked, the links are the limit, and the waits save second passes, so they stay.

**Tests.** `tests/coordinator/test_distributor.py::test_only_one_tile_waits_for_a_frozen_tenth_of_the_fleet`. The simulated
tests have `paused` workers, but the simulator does not model this wait.
