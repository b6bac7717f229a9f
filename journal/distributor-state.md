# The real sending logic in the simulator, and workers' CPU time for bytes

Times are simulated, from one seed, unless they say "real". A seed changes a ratio by about 0.1.

## The problem

The simulator had its own sending logic: one whole segment at a time, to all recipients, with no backpressure, no send window and its own holder limit.
So the privacy gate was never simulated, and dealing would have been written twice. The simulator and the cost model also gave workers their bytes for free,
although the peer paths move the traffic to them.

## One state machine

| Option | Result |
|---|---|
| Share only the gate and the choice of recipients | Not built. The waves and the window would stay untested, and the fault below was in the window. |
| Run the coroutines on a simulated event loop | Not built. The simulator's other parts are callbacks, and a coroutine's position cannot be inspected. |
| **Explicit phases, and a step for all that takes time** | Built. `DistributorState` never sees plaintext. A driver runs `LoadSegment`, `OpenSource`, `RecordHolders`, `BuildTile` and `EncodeTile`. |

`PrivacyGate` is asked before each write. The simulator's `PrivacyChecker` sees each write and the stored records. Five tests each disable one rule, and expect its error.

The price is about 500 more lines of source. A simulation costs up to twice the CPU time, since it handles each tile.

| Real: 2 x 3 jobs of 12,000 x 2,000 x 2,000, 12 workers, four busy cores, alternating | Seconds | Trusted CPU-s a job |
|---|---|---|
| Coroutines | 12.6, 10.4, 10.4 | 2.13, 1.83, 1.82 |
| The state machine, with the larger window below | 11.9, 10.5, 11.3 | 1.96, 1.85, 1.93 |

**Two wrong models of a write.** I first charged a tile's whole cost to its encoding. A shard that only its processor limited was then 62% busy in place of 83%.
Charging 70% at the write gave 65%. A real write blocks the shard, so its tiles have left when it next polls the window. With that rule it is 82%.

## The window halved a shard's rate on a slowed fleet

Three tests of promise 5 then failed. Unlimited memory for plaintext changed nothing, and removing the wait for waves helped one case. Removing the window fixed all three.
It was sized for one tile's time on a link at full speed, so tiles on their way to the slowed half filled it.

| Worst hostile time over healthy time | Full-size shares, 50 MB/s links | One shard, 20 workers | One shard, 60 workers |
|---|---|---|---|
| The simulator's copy | 1.54 | 1.10 | 1.27 |
| The production logic | 2.12 | 2.07 | 2.13 |
| No window | 1.63 | 1.12 | 1.34 |
| Count at most one tile for each connection | 1.58, but the healthy run is 12% slower | 1.88 | 2.05 |
| Size it for a link that is slowed 2x | 1.50 | 1.65 | 1.67 |
| **Size it for a link that is slowed 3x** | **1.50** | **1.50** | **1.37** |
| That, and one tile for each connection | 1.46 | 1.14 | 1.33 |

The last row is better still, but it no longer bounds the bytes in the network, which is the window's purpose. The kept rule leaves the limits of 1 and 12 MB, and adds about 40%
at the night's rates. It has not run on separate machines, where [a longer queue delays products](data-path.md).

**Not fixed:** where workers' links are the limit, a shard builds each tile 5 to 10 times, since its recipients are writable at different times. The cost model assumes once.

## Workers' CPU time for each byte

In the six real runs above, the workers' event loops took 1.25, 1.27, 1.30, 1.31, 2.52 and 2.64 CPU-seconds a gigabyte, against about 4.2 for their tasks. The two high values are
the first runs. The default is 2. [Between two real machines](peer-traffic.md), each end pays about 5, with a hash and a network tunnel.

A worker now divides its event loop's CPU time by its payload bytes, in the intervals that have bulk traffic, and reports that. It does not see a tunnel's time, or that of its disk cache.
The planner takes the 30th percentile, rounded to a power of two. In the simulator, bytes preempt a task, and cost a slowed worker three times as much.

| 2 x 16 full-size jobs, 300 swinging workers; each row adds one change | K, P, L | Seconds | GB a job |
|---|---|---|---|
| Before | 22, 2, 2 | 638 | 55.3 |
| The production sending logic | 22, 2, 2 | 654 | 55.7 |
| The larger window | 22, 2, 2 | 647 | 55.6 |
| 2 s/GB in the simulator | 22, 2, 2 | 647 | 55.5 |
| 2 s/GB in every term of the cost model | 45, 1, 2 | 733 | 59.6 |
| **But not in the slow holder's bound** | 22, 2, 2 | the plan of the fourth row | |

**A wrong guess:** that the cost belongs in every term. The planner sends shares to few holders only if a worker that is always slow could serve every cell. The bytes moved the best code
just past that threshold, where the estimate jumps by a tenth, and a worse code won. Making the estimate continuous there did not restore the plan.

The coordinators' links limit these runs, so the workers' cost does not show yet. The 2 x 10 run that really took 706 s simulates to 705 s with all changes but the last.
For 10 x 40 jobs the planner now chooses K = 36 in place of 39. That whole night was not simulated again.

Promise 5 on 60 workers, as the worse of `mix` and `silent`. The cost model changed none of these plans.

| Case | Before | Production logic | Larger window | 2 s/GB | Healthy s, before and after |
|---|---|---|---|---|---|
| `cpu/batch/cold` | 1.80 | 1.81 | 1.81 | 1.81 | 4.48, 4.48 |
| `link/batch/cold` | 1.82 | 1.79 | 1.79 | 1.79 | 2.50, 2.67 |
| `link/grid/cached` | 1.88 | 1.85 | 1.85 | 1.85 | 2.18, 2.18 |
| `trusted/job/cold` | 1.09 | 1.14 | 1.14 | 1.37 | 1.31, 1.35 |
| `trusted/batch/cached` | 1.02 | 1.06 | 1.06 | 1.17 | 5.89, 5.95 |
| `full/100/cold`, 2 x 4 jobs of 40,000 rows | 1.54 | 1.81 | 1.79 | 1.81 | 11.3, 14.5 |

## Undone

Keeping the workers' traffic cost out of the choice of few holders broke promise 5 for workers that take no share: 2.02x and 2.18x, against 1.78x.
It is reverted, which slows the simulated night of 2 x 16 jobs from 647 s to 733 s. The figures above predate that.
