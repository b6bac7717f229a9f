# Traffic between workers

## What does traffic between workers cost on real machines?

**Question, written before the run.** Dealing and collecting move about 26 GB a job between workers, whose tasks take about 1,000 CPU-seconds.
An earlier probe on 270 one-core machines, with connection set-up included, cost 37 to 60 CPU-seconds a gigabyte, which would double the workers' time.
Was that the price of the bytes, or of 270 machines and their set-up? One machine has no tunnel, so it cannot say. The smallest cluster that can has the
night's own count of worker machines, 75, with two cores each in place of eight.

**Result** (`benchmarks/peer_transfer.py`, four runs of 25 s, 15 core-hours). No connection failed. CPU time covers both ends of a transfer.

| MB/s each way, asked of each machine | message | CPU-seconds a GB: median (range) | MB/s reached: median (lowest) | p99 of a fetch: median (highest) |
|---|---|---|---|---|
| 72, which is four workers in a night of 35 minutes | 1 MB | 10.1 (8.7 to 14.5) | 72 (57) | 0.10 s (0.22) |
| the same again | 1 MB | 10.1 (9.0 to 13.3) | 72 (46) | 0.11 s (0.60) |
| 18 | 1 MB | 11.9 (9.8 to 15.5) | 19 (18) | 0.15 s (0.29) |
| 72 | 125 KB | 15.8 (13.9 to 26.9) | 65 (28) | 0.02 s (0.06) |

So 26 GB cost about 260 CPU-seconds, a quarter of the tasks' time, if messages have about 1 MB. The earlier probe overstated that four to six times, and
the decision that rested on it is withdrawn. This run does not say which of the differences mattered, and the workers' disks turn out to need 150 machines, where the cost may be higher. Its machines were otherwise idle, so the cost
to the task kernel's cache is not measured.
