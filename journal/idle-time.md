# The night's idle time, and a slow coordinator

## Problem

[The third night](third-night.md) lost time in its first cohort, beside a slow coordinator, and to uploads. A later run of 16 minutes on real machines showed all three again.
One coordinator had 56% of its time stolen. Five of the first 48 stripes arrived 70 to 220 s after the others, and the first jobs ended after 490 s. The second cohort's upload took 285 s, and the third's 525.
Models did this work. Figures are simulated and from one seed, unless they say otherwise.

## The simulation

It had predicted 37 to 41 minutes, with equal machines, a consumer that read in any order, and shards that cost 1.5 times the cost model. Now:

- A shard costs 2.4 times the model and the tunnel 4.7 core-seconds a GB, of 3.7 cores. Each machine has its own speed.
- A consumer reads in order, on its machine's cores, and is absent while that machine is down. A finished cohort is deleted.
- `scale_down` divides the workers, T, K, the rows and the coordinators' speed by one factor. A worker keeps its shares and tasks, so the night keeps its duration.

A fifth of the size runs three cohorts in 160 CPU-seconds. Its first cohort took 675 s, against 583 at full size, and a later job 5.2 s, against 5.6 on real machines.
The real first cohort took 940 s, but with 8 segments for a B and more spare dealers, so that figure is not calibrated. Cores serve requests in order, and uploads are fast.

    python -m benchmarks.simulation night --shared-cores --scale-down 6 --cohorts 3 --core-speeds .9 .4 1 1 1.05 1.05 --report-period-s 40

The next table has those speeds, with two changes by hand: shards cost 2.0 times the model, since their kernels became faster, and a block is released 1.5 to 4.5 s late.

## What each change gains by itself

| Three cohorts, one machine at 0.4 | Seconds |
|---|---|
| Before, two seeds | 1,243 and 1,197 |
| **After** | **1,024 and 1,013** |
| Without the rule for unread blocks | 1,226 |
| Without moving segments | 1,123 |
| Without the load of decoding | 1,034 |
| Without pacing | 1,023 |

All ten cohorts, with the leader's power cut, took 3,425 s before and **2,414 s** after. The last cohort fell from 673 s to 157.

**A machine whose consumer leaves blocks unread gets no block or segment.** Its client needs 29 core-seconds a job if other machines decode, and over 60 if it decodes too.
The old rule kept only other consumers' blocks away, so the slow part fell 12 jobs behind and ended alone. Only blocks that follow no missing one count, because a late share fills every consumer's quota.
Twice the threshold changed the time by 0 to 1%.
**On real machines this rule was a trap**, and such a machine now keeps its own consumer's blocks ([the night](where-the-time-goes.md#the-hard-case-a-rule-that-kept-its-own-trigger-true)). The simulated gains above are of the first version. [A later rule](locality.md#a-part-that-falls-behind) replaced both versions.

**A segment moves once**, if it has had the usual time and needs 1.5 times that again. The shards already report their backlogs, so no message changed.
Moving loses the slow shard's progress, but leaves no second copy to cancel. Pausing a shard that lost two segments in a row halved the moves and gained nothing: 697 s against 696.

**A segment waits for the least loaded machine.** With locality, the machine whose B has arrived decodes at full load, and its segments then held the three Bs in transit.
With speeds of 0.7 to 1.25, the first cohort fell from 668 s to 633. Among the free shards, a machine whose own blocks are behind comes last, so fewer blocks cross links: 0.20 GB a job against 0.25, at a fifth of the size.
Segments on links of 1 MB/s also stopped stalling plans: none of four seeds, against three.

**The next cohort is dealt evenly.** Its stripes entered the lookahead within one round, and the workers fell to two thirds of their rate for 80 s of each cohort, between which the fast coordinators had idle cores.
With speeds of 0.7 to 1.25, a cohort fell from 201 s to 188, together with the choice of machine, and from 181 s to 176 with cheaper shards. It gains nothing where the trusted cores are never idle, as in the table.
Starting 2,700 blocks ahead in place of 2,048 leaves dealing for the last round, in which two of six parts have no job. Products that cross links fell from 0.21 GB to 0.13.
Those two parts now also spread their jobs over the cohort. I did not measure that by itself.

## Uploads

An upload waited for its oldest chunk before it sent a seventeenth, so the slowest coordinator set its pace. It now keeps 16 unconfirmed, up to 128 beyond the oldest.
A batch in parts has a window of four if that takes two thirds of the free disk or less, and a resumed part counts the batch's stored cohorts as free. Before, it could fall to two.
The part that the others have waited for leaves a large upload to them. No real machine has measured these.

`benchmarks.slow_coordinator` stops one of four shards for 0.8 s of each second, on four cores. Three alternated runs, in which every product was exact:

| | before | after |
|---|---|---|
| Upload, MB/s | 44, 44, 49 | 36, 49, 55 |
| Dealt batch, s | 25.9, 25.6, 22.5 | 45.0, 24.3, 23.6 |

The first run after the change shared its cores with two simulations. Only that one moved segments, with `SEGMENT_BACKLOG_S` at 0.05 in both versions so that they counted as long.
So this shows that real shards move segments correctly, and no gain for the batch: all processes share the same cores.

## What failed, and wrong guesses

- **Two cohorts together were slower.** I expected them to gain 40 times the difference of a job's worker time and trusted time, or about 60 s. With workers at 0.72 of the speed, three cohorts took 1,204 s against 1,173.
  Six Bs in use and three in transit exceed the workers' 2,794 MiB, and the share bytes rose by a quarter. With only two in transit it took 1,189 s. Fewer Bs in use would cost the locality. It needs workers with more memory.
- **A fourth B in transit** gained 10 to 12 s, since the trusted cores are now 97 to 99% busy in the first cohort. That is not worth the memory.
- **I took the real run's late stripes for direct fallbacks.** Their bytes ruled that out. A slow shard that deals at a quarter of the others' rate fits the data, but I could not confirm it.
- **The simulation sent more shares after pacing,** until it deleted finished cohorts. So the workers' disks must hold 40 Bs and three cohorts, and pacing starts only when they do.

## Not built

- Moving a slow shard's cells. It matters where no input is reused, since the cell's shard then sends the share.
- Uneven slices of the first cohort. The real run's other five parts waited 27 s for the slow one's.
- A joint upload of every cohort. Each part would read all rows, which is six times the cost for a remote array.
