# What bounds the cells in flight

## Problem

After the first cohort, [the night](where-the-time-goes.md) left the coordinators 18 to 25% idle while workers waited 16 to 26% for cells. Models did this work. Simulations have a sixth of the size and one seed, unless they say otherwise.

## The bounds, by calculation

A job of 48 cells in 3.5 s is 13.7 cells a second.

| Bound | Cells | Time that it allows a cell |
|---|---|---|
| Shard memory: 1,624 MB, and 274 + 134 for a cell and its block | 72, and fewer from a shard's third unread block on | 5.3 s |
| The same with two machines that get no cell, as in minutes 14 to 33 | 48 | 3.5 s |
| Collectors' memory: three collections each, and four for a cell | about 200 | 15 s |
| Consumers' quotas, open and unread | 145 | 10.6 s |
| A worker's held pieces, open and early | 210 | 15 s |

A cell needs at least the 0.5 s for which its task command may wait, seven messages in sequence, the slowest of 788 pushes, a result of 25 MB, the check and the decoding. I estimate 3 to 4 s.
So memory bounds the rate only while machines are left out, which [the locality's trap](locality.md#a-part-that-falls-behind) caused. A fixed slow half would also allow only 4.3 s a job, since a worker gives a cell one piece; the held pieces hide most of that.
A sixth of the night on real machines then showed task slots 98% busy, with 28 of 30 open cells still gathering pieces. **I found no further bound:** that idle time was the trap, and the workers' own rate.

## Options

Seconds a job over 300 s, each from one copied state, with messages of 5 ms. A simulated shard holds one cell more than a real one.

| Cells a shard, and held pieces' part of the memory | No further latency | 2.5 s more in each cell |
|---|---|---|
| 4, 0.1 | **3.42** | 3.48 |
| 5 to 6, 0.1 | 3.57 | 3.53 |
| 5 to 6, 0.15 | 3.55 | 3.40 |
| 5 to 6, 0.2 | not run | 3.35 |

- **Chosen: four cells on a real shard.** With the further latency 63 cells were decoding at once, which would leave 9 of 72 to gather pieces. A collected cell now reserves half a block less.
  Four cells were 10 MB too large before. If all fall back to direct pieces and decode together, they take 1,496 MB. The gain is calculated, and not measured.
- **More cells are slower:** those that wait for a busy shard keep their pieces on the workers, which shortens the lead.
- **More held pieces** gain up to 5% with long latencies, but exceed a worker's memory budget (`tests/worker/test_budgets.py`). Not built.

## Two cohorts at once, again

While the models are dealt, workers idle 20 to 30%. So the second cohort's job of a new model advanced together with the first's.
Three cohorts took 635 s against 674. Five with both faults took 1,010 and 1,008 s against 1,032 and 1,037, in two seeds.
**It is not in the code.** Real machines showed the trusted cores to be the harder limit, where it gains nothing. It also tripled the workers' disk reads of stripes, and one seed lost 16 shares in transit.

Those losses also occurred without it, and are [a bug of their own](bugs/models_in_transit_are_evicted.md).
