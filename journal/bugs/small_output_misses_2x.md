# small_output_misses_2x

**Found by** the core tester, a model.

**How it showed.** On slow links, 60 tiny jobs took 2.84x, and one job of 100 x 6,000 x 100 up to 2.35x.

**Cause.** Tiny tasks were all assigned at once, in turn. In the deep job, slow workers got tasks while they downloaded B, and were too many for the quorum that
makes a task late.

**Fix.** Where the workers are the limit, each holds two tiny tasks or 0.1 s of them. That alone left 2.7x, because full workers raced late tasks, which they no
longer do. A task is also late if a holder of the share is idle while over a tenth of the fleet lacks it. Without that tenth, another shape went from 1.96x to
2.4x with `hoard`.

| 20 simulated workers | healthy and ratio before | now |
|---|---|---|
| 60 tiny jobs | 16.8 s, 3.13 | 10.5 s, 1.84 |
| the deep job | 12.5 s, 2.39 | 12.5 s, 1.43 |

On processes they take 1.80x and 1.40x. Counting only a cell's own workers toward the tenth passed in the simulator, and left 2.33x on processes.

**Regression.** The first bound, 20 ms, slowed single jobs: see [express_queue_slows_tiny_job](express_queue_slows_tiny_job.md).

**Test.** `test_idle_holders_race_*` in `tests/scheduling/test_stall_reports.py`, and
 `test_small_products_cost_at_most_2x_on_slow_links` in `tests/scheduling/test_slow_fleets.py`.
