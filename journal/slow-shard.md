# A slow shard that was worse than none

## Problem

[Shards get work in proportion to their completed cells](slow-coordinators.md#work-in-proportion-to-completed-work). But short segments were placed by a hash and never moved.
The slow shard's segments filled the workers' downlinks, and its pieces their queues. So the other shards idled, and their cells took as long as its own, which hid it. Models did this work.

## Options

Simulated seconds with three shards as the limit, and 12 workers on the direct path. The first of each pair has one shard 5x slower, and the second 20x.

| | One job | 3 x 4 jobs | Thin side b | Limited by pieces | No reuse |
|---|---|---|---|---|---|
| Two healthy shards | 49 | 92 | 36 | 16 | 52 |
| Before | 164, 968 | 283, 1,774 | 138, 581 | 26, 103 | 79, 151 |
| **Suspend it** | 56, 56 | 104, 107 | 50, 50 | 23, 30 | 83, 85 |
| One shard 2x slower: before, after | 68, 55 | 118, 102 | 48, 40 | 15, 15 | 68, 68 |

Three healthy shards take the same time as before in all five. Two other designs ran under an earlier cost model, so they are given as multiples of two healthy shards:

| | One job | 3 x 4 jobs | Thin side b | Limited by pieces | No reuse |
|---|---|---|---|---|---|
| A segment goes to the shortest queue | 1.4, 5.2 | 2.0, 8.9 | 1.7, 8.9 | 1.2, 6.4 | 0.9, 2.9 |
| Idle shards take over segments and cells | 1.1, 3.0 | 1.3, 11.9 | 1.2, 1.0 | 1.4, 3.1 | 1.3, 1.6 |

Both trust the size of a reported backlog. It omits tiles whose recipients are not writable, so the slowest shard often seemed the fastest, and was given the others' segments.

`scheduling/stragglers.py` only samples whether a shard is busy, and divides that time by the work that it was given. A shard that is always busy at under half of the others' rate, while they are idle, leaves the live ones.
The code for a lost shard then moves everything. That costs its absence, plus 7 to 15 s of detection in the first four columns, and the same again at each return.

## What failed

- **One verdict for segments and one for cells** suspended a healthy shard, whose cells waited behind its segments. The time is now compared for both together.
- **A threshold of 0.6** also suspended a healthy shard, and 0.4 missed a 20x slower one for minutes.
- It discarded nearly finished blocks in a job's last second, and blamed a shard whose workers took no tiles. So 4 s of work must remain, and at most half of the shards may be busy.

## Still open

- **Without reuse it takes 1.6x**, and 5% longer than before at 5x. `ShardSpeeds` oscillates there even among equal shards: three take 54 s, and two 52.
- **It is off behind slow links,** where it [suspended healthy shards](bugs/healthy_shard_is_suspended.md).
- **It is off while a client runs on a coordinator's machine,** whose shards that client needs. So it does nothing in the night.
- **No gain is shown on real processes.** Three coordinators and 12 workers shared four cores, so the shards were not the limit. A shard that was stopped for 95% of each 0.2 s was moved by the older rule for silence:
  19, 21 and 30 s with this change, 17, 27 and 24 s without, and 16 s with its coordinator killed. An earlier version suspended a real shard in one longer run. Every product was exact.
