# Workers in a restart loop kept every job from being planned

**Found by** the tester of the fleet, a model, in 0.4.0.

**Symptom.** With 6 of 10 machines, two of which restarted, a job stayed queued.

**Cause.** Every change of the worker count renewed the wait for a starting fleet.

**Fix.** Only a new peak renews it.

**Test.** `test_workers_in_a_restart_loop_defer_no_job` in `tests/coordinator/test_starting_fleet.py`.
