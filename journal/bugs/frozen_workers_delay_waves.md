# Two frozen workers of twenty tripled a job's time

**Found by** the workers tester, a model.

**Symptom.** With 2 of a job's 11 recipients stopped by SIGSTOP, the job took 2.2 to 3.2 times as long.

**Cause.** Each tile waited for 90% of its recipients to have room, for up to ten times its build time. A tenth of the
fleet was 18% of them, so every tile waited in full.

**Fix.** If a wait ends with at most a tenth of the fleet still blocked, no tile waits for those workers until they have
completed a transfer. With more blocked, the links are the limit, and the waits save second passes, so they stay.

**Tests.** `tests/coordinator/test_distributor.py::test_only_one_tile_waits_for_a_frozen_tenth_of_the_fleet`. The simulated
tests have `paused` workers, but the simulator does not model this wait.

**Open.** On 14 idle cores, the tester's script gave ratios of 2.48, 2.85 and 3.21 at b7e4624, and 2.73, 3.58 and 2.65 at bde823f. It gave 2.17 at a load average of 29,
and passed with 1.90 at 133. So a busy machine hides the miss. The remaining cause has not been looked for, and there is no expected failure yet.
