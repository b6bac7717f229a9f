# A batch missed 2x if all large machines slowed down after it was planned (K53)

**Found by** the developers, models, in the simulator. It continues [slow_links_miss_2x](slow_links_miss_2x.md).

**Symptom.** Half of 20 workers have 8 cores. If exactly those slow down 3x after planning, a batch takes 8.2 s against 3.5, which is 2.35x.

**Cause.** The plan has R = 5, so that the large machines can do nearly all the work. Started jobs kept it.

**Fix.** A job that the workers' processors limit is planned again once the threads that a plan would count on have halved. The planner then takes R = 7, and the batch 6.0 s, which is 1.74x.
I had expected to need a change of the planner, but it already leaves a batch's code for a much better one.

**Cost.** Such a job loses its open cells, and a new code sends the shares again: half more share bytes here. The earlier entry feared that at each swing. With large machines that slow down and recover every 1.3 s,
each job was planned again once, and the batch took 4.1 s instead of 5.0. Random halves that swing caused no new plan in nine runs. A fleet of one size never triggers it. All of this is simulated, without a limit on the coordinators' links.

**A bug of that fix.** On processes, a tester, also a model, saw a started job planned again with the same code, which sent 126 MB instead of 68 for no gain. The scheduler reported the slowdown as a stall,
without knowing what the planner would choose. It now has a report of its own, once for each slowdown, and the leader replaces the plan only if the code changes. I did not repeat the run on processes.

**Test.** `test_slowing_exactly_the_large_half_after_planning_costs_at_most_2x` in `tests/scheduling/test_slow_fleets.py`, which was an expected failure.
`test_a_slowdown_replaces_a_started_plan_only_if_the_code_changes` in `tests/coordinator/test_batch_codes.py` covers the leader.
