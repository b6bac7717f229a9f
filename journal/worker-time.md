# Where a worker's time and memory go

## Problem

In [the third night](third-night.md) the status called the workers 97% busy at 5.6 s a job, where the design allowed 4.5. They also peaked at 4.2 GiB, with 3,200 MiB for shares.
A task is 4 primes x 139 x 20,000 x 2,000, and a worker has 32 a job. Models wrote and ran all of this.

**The product is about four fifths of a worker's CPU time, and is near its roofline. The changes below gain 5 to 10%, on noisy hosts.**

## The profile

`benchmarks/worker_load.py` runs two real workers on four cores, with the night's shapes, disk reads, messages and tunnel cost. CPU-milliseconds a task, with neither worker slowed:

| | Intel Emerald Rapids, before | now | Zen 5, now |
|---|---|---|---|
| the product, with packing its piece | 136 to 159 | 134 to 149 | 100 to 109 |
| reading shares from the disk cache | 14 to 15 | 7 to 10 | 4 |
| event loop: TLS, messages and tiles | 12 to 14 | 12 to 14 | about 12 |
| pads, hashes, interpolation and dealing | 8 to 10 | 7 to 8 | about 7 |
| the tunnel, as modelled | about 20 | about 20 | about 20 |

No operand is repacked for a task, except that A's rows are copied into the cache. With Winograd's form on the Intel core, removing that preparation, the corrections and every reduction gains 4% (timing only).
On the fleet's Zen 4 machines, in a trial of the commit before these changes, the task threads had 85% of a worker's samples. They waited for a core for 10 to 20% of their CPU time.

## What each change gains by itself

Tasks a second of both workers, in three alternated runs of 20 s. Each change is switched off in turn. The hosts' speed moves by 10% between runs.

| | Zen 5, both fast | Zen 5, one slowed | Intel, both fast | Intel, one slowed |
|---|---|---|---|---|
| **now** | 25.4, 25.9, 26.6 | 21.0, 21.6, 24.1 | 20.0, 19.6, 21.4 | 17.9, 17.5, 18.6 |
| one task at a time | 23.4, 21.6, 24.5 | 20.5, 21.6, 21.0 | 19.6, 19.4, 19.7 | 13.1, 16.8, 16.2 |
| no page pool | 24.0, 24.0, 22.8 | 23.5, 19.6, 23.2 | 20.9, 20.3, 21.2 | 17.9, 18.1, 18.1 |

**Two tasks at once, on half of the threads each,** when four are ready. The threads of one task wait for each other whenever one is preempted, need the GIL between work items, and both idle for 2 ms between tasks.
The share of time in which a fast worker's threads multiply depends less on the host. Beside a slowed worker it rose from 0.80, 0.84, 0.84 to 0.86, 0.88, 0.86 in an earlier series on Zen 5, and by 0.02 to 0.05 on Intel.
With both workers fast the cores are full, and that share does not rise, but one thread needs up to 10% less CPU time for a product than two. In that earlier series, two of six pairs had fewer tasks a second.
The benchmark's slowdown is unchanged: a task on one thread has twice the thread time, and lasts twice as long.
A short queue still runs one task, because its next order waits for the first piece. A simulated fifth of the night took 250, 302 and 150 s with a swinging, fixed and healthy fleet, against 252, 300 and 149, and had no more overdue workers.

**A page pool.** Loading a B took 0.12 CPU-s into memory that was in use, and 0.75 into new memory, which the virtual machine probably gets from its host. An evicted buffer was reused only for a share of the same shape,
but stripes of A and Bs evict each other. `mremap` now moves the pages, also for parts and subshares. On Zen 5 reading fell from 7 to 9 ms a task to 4 or 5, apart from one run at 23.
That is 2 to 3% of the CPU time. On Intel it fell from 7 to 17 ms to 7 to 10, and the throughput did not move beyond the noise.

## Memory

`memory_bytes` covered only shares. The interpreter takes 190 MiB, and held pieces, dealing and collecting up to 35% more. The heap also kept the peak of each thread's arena, and the pages of evicted shares under 8 MiB.
It now bounds the process: shares get 74% of what exceeds 320 MiB, there is one arena, and the heap is trimmed near the bound. The defaults give shares what they had.

| peak, MiB | before | without the trim before a large allocation | now |
|---|---|---|---|
| `memory_bytes` of 1 GiB; shares of 64 MiB evict those of 2 MiB | 2,274 | 1,254 | 872 |
| 4 GiB; the night's load | | | 2,930 to 3,490 |
| 4 GiB; held pieces, dealer's tiles and collections all at their limits | | | 3,943 |

The price is that a configured value holds fewer shares. The night's 4 GiB hold 2,794 MiB, which is still six Bs. The thin uplink's 1 GiB holds 521 MiB, and simulates in 44.6 and 45.7 s against 44.6 and 44.3.
Letting shares borrow the roles' unused memory was not built: without a disk cache, a role's growth would then evict shares on which the scheduler counts.

## What failed, and wrong guesses

- **Queueing the next task behind the running one** removes only the gap. It gave a fast worker 0.01 to 0.03 of its time on Intel, and nothing beyond the noise on Zen 5.
- **Strassen's algorithm on top of Winograd's form.** Zen 4 multiplies half as fast as Zen 5, so it might gain there, but no Zen 4 could be had for the measurement. The Intel core runs Winograd's form at a similar 117 GMAC/s.
  `benchmarks/alternatives/` has `task_tunings.py` and `fused_strassen.patch`. Medians over the kept kernel, call by call:

  | | Intel, 139 rows | 278 rows | Zen 5, 139 rows | 278 rows |
  |---|---|---|---|---|
  | one level | 1.02 | 1.06 | 0.96 | 1.00 |
  | with fused corrections, and two terms read in place | 1.06 | 1.08 | 0.99 | 1.00 |
  | without building B's terms (timing only) | 1.12 | 1.12 | 1.10 | 1.06 |
  | two levels | 0.97 | 1.04 | 0.59 | 0.76 |

- **That task threads wait for the disk.** The trial's trace gave that state 3 to 4% of the steady time, but it includes the 2 ms between tasks.
- **That the trial's 9 s a job were the workers' limit.** Slowed workers were always busy, but fast ones idled for 30% of the time, and together they could have done a job in 6.9 s.
  Its code (15, 2, 2) makes a cell 730 MB of a shard's 1,557. So one unread block left a shard one open cell, and the status showed 24 in all. No run has tested this explanation.
