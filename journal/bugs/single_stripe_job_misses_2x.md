# A single job of few stripes took up to 3x

**Found by** the tester of the 2x promise, a model.

**Symptom.** On 20 workers, of which 2 were frozen or silent and 10 slowed 3x, a job of 16,000 x 8,000 x 100 took 5.2 to 6.4 s in place of 2.3 s.
In the simulator, 10 of 48 single jobs on 20 or 60 workers missed the promise, by up to 3.2x.

**Cause.** Where the shards set the time, the planner chose few stripes, to save messages. It took the larger of the shards' time and the workers' time with its tail.
But the tail follows the shards' last share, and a last task's download, arithmetic and upload do not overlap.

**Fix.** The degraded estimate is at least the shards' time and 15 such tasks: one that becomes overdue among slow ones, and a slow replacement. All 48 cases now keep the promise.
Seven tasks left 4 misses, and ten left 3. The tester's job takes 0.95x to 1.39x on processes.

**Cost.** With the next candidate, 72 stripes, the healthy job took 3.0 s. So the planner also tries 12 cells. Three healthy runs then took 2.37 to 2.57 s, against 2.22 to 2.51 s before.
In the simulator, 18 of the 48 plans changed, and their healthy times by -13% to +6%. A batch shares one tail among its jobs.

**Test.** `test_one_job_that_keeps_the_shards_busy_costs_at_most_2x` in `tests/scheduling/test_slow_fleets.py`.
