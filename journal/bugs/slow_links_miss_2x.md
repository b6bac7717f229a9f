# Full-size jobs on slow links missed the 2x promise (K4, K27, K31, K38)

**Found by** the developers, models, in the simulator. The docs published the miss, the test omitted the case, and
docs/architecture.md said "should".

**Symptom.** 2 x 8 full-size jobs on 300 workers, with a silent tenth and a slowed half, took 2.04x on 2 MB/s links and
1.98x on 10 MB/s.

**Cause.** The first cohort waits for every B, which takes a slow worker 240 s each. The cost model spread those downloads
over the whole batch, and chose R = 167 with one wide group of B.

**Fix.** Where the links are the limit and one cohort fills the window, the planner estimates again with that wait, and
also tries three times as many groups. It chooses R = 147 and three groups, which is faster on both fleets:

| link | healthy before | healthy now | ratio now |
|---|---|---|---|
| 10 MB/s | 321 s | 300 s | 1.82 |
| 2 MB/s | 1,525 s | 1,392 s | 1.83 |

Each is the worst of `silent`, `mix` and `stall_until_overdue`, on one seed. Applying the new estimate to every batch made a
healthy night of 400 small jobs 17% slower, so smaller cohorts keep the old one. The promise says "finish" again.

**Cost.** The same case on smaller fleets of the same total speed, with `silent`:

| workers | healthy and ratio before | now |
|---|---|---|
| 60 | 810 s, 2.10 | 878 s, 1.90 |
| 120 | 1,158 s, 1.60 | 1,151 s, 1.87 |
| 200 | not run | 1,202 s, 1.89 |

So 60 healthy workers are 8% slower, which the model does not foresee, and 120 degraded ones 16%. K = 8 would give the 60
822 s and 1.75. A lower allowed ratio chooses it, but is estimated to slow a whole night on slow links by 12% or more, so it was
not taken.

**The 8% is recovered.** A job had 48 x 6 cells and the window 144, so a worker was idle while none of its stripes was open. A window of 348 gave 794 s, but
doubled the simulation's CPU time. A job with narrow groups now skips the rounding of its stripes to the shards, and gives up at most a fifth of the groups, to
fit the window. All rows have K = 9 on 60 workers, or 18 on 120, and one seed:

| workers | stripes x groups | healthy | ratio |
|---|---|---|---|
| 60 | 72 x 2, as in 0.2.0 | 808 s | 2.10 |
| 60 | 48 x 3, 4, 5 | 817, 806, 807 s | 2.01, 2.03, 2.01 |
| 60 | 32 x 4 | 783 s | 2.01 |
| 60 | 25 x 6 | 825 s | 1.86 |
| 60 | 26 x 5, chosen | 788 s | 1.96 |
| 120 | 25 x 5, chosen | 1,109 s | 1.94 |

**Tests.** `test_a_short_batch_on_slow_links_needs_few_slow_workers_and_gets_narrow_shares_of_b` in
`tests/planning/test_planner.py` fails without the fix. `tests/scheduling/test_slow_fleets.py` runs the omitted case on 60
workers, since 300 take minutes.

**K27.** If half of the machines have 8 cores and exactly those slow down 3x, 20 simulated workers took 2.37x. This was thought unavoidable, since the fleet's
speed falls 2.45x. But the planner still counted 8 cores, and kept R = 5, of which four fifths are masks. A size of machine that is mostly slow now counts as
the threads that it equals, which gives R = 7 and 1.67x: see `test_slowing_exactly_the_large_half_of_a_fleet_costs_at_most_2x`.

**Later.** The miss remained if they slowed down [after the batch was planned](slowed_large_machines_miss_2x.md). The ratios at full size are simulated only.

The plans for 300 workers are unchanged. Their twelve simulations were repeated, and give the figures of docs/scheduling.md: 103, 299 and 1,393 s, and 1.75, 1.82 and 1.83.
