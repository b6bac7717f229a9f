# express_queue_slows_tiny_job

**Found by** the fixer of the scheduler, a model. It is a regression of the fix of small_output_misses_2x, and is in no release.

**How it showed.** On 12 healthy workers with links of 2 MB/s, one job of 100 x 100 x 100 took 1.5 to 2 times as long as in 0.3.0.

**Cause.** A worker held 20 ms of express tasks, and each task was charged for the download of both shares, even if the worker held them. So it got two of
the job's 25 tasks in each round trip.

**Fix.** A task is charged only for the shares that it orders. The bound is 0.1 s, since a round trip may exceed 20 ms. Correct link rates
(throttled_link_counts_idle_time) did not help alone. A bound of 0.25 s took simulated backlogs to 2.3x with a slow half; at 0.1 s five cases take 1.87x to 1.97x.

In three runs beside 0.3.0, the medians of 15 jobs were 0.11 to 0.14 s, and 0.10 to 0.13 s in 0.3.0. Two runs of the final code on busier cores gave 0.17 to 0.25 s,
and 0.17 to 0.22 s in 0.3.0, so a cost of about a tenth under load is not ruled out. The 60 tiny jobs of small_output_misses_2x take 1.83x on processes.

**Distant workers.** With a simulated round trip of 150 ms, 0.1 s still idled the workers. The bound is therefore at least the shortest latency of an express task
beyond its service time. The whole latency includes the download of B, and slowed one job from 1.8 s to 2.4 s.

| 20 simulated workers, 150 ms | 0.3.0 | bound of 0.1 s | measured latency |
|---|---|---|---|
| 60 jobs at 1 MB/s | 1.77 s | 2.83 s | 1.88 s |
| 25 jobs at 200 kB/s | 4.54 s | 6.36 s | 3.43 s |
| one job at 2 MB/s | 0.58 s | 0.58 s | 0.58 s |
| one job at 200 kB/s | 0.73 s | 0.94 s | 0.97 s |

**The last row.** No latency is measured before the first job, and the bound counted the running task, although the round trip starts when that ends. The tasks behind it may now
also last 1.5 times the median worker's TCP round trip. That gives 0.73 s, and 0.42 s at 60 ms, where 0.3.0 took 0.41 s. Of 32 simulated healthy cases, none became slower.
Leaving the running task out of the 0.1 s took near backlogs to 2.15x. Using the TCP round trip alone slowed one healthy backlog from 5.6 s to 8.0 s.
Long round trips were not run on processes, because the test network could not add a delay.

**Test.** `test_a_cached_share_does_not_count_toward_the_express_queue` in `tests/scheduling/test_tasks.py`, and
`test_express_queue_bound_does_not_slow_distant_workers` in `tests/scheduling/test_slow_fleets.py`.
