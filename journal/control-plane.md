# The control plane's CPU time, and a tiny job's checkpoints

## Problem

The main processes, etcd and the scheduler took 9 of the night's 101 trusted core-seconds a job. On three real coordinators, every main process used 0.07 to 0.15 cores and every etcd member 0.06 to 0.11, followers too.
A tiny job had also become [15 ms slower](costs-of-0.5.0.md). Models did this work.

## Method

Six coordinators of one shard, five etcd members, 30 workers and six parts of `benchmarks.night` shared three cores of a busy machine. Each of the 160 jobs was tiny, but forced to 48 dealt and collected cells.
The clients paced their polls as for large blocks, and the long lease applied. Requests were counted by route, and CPU time over 20 s. This reproduces the rates of requests, but not the pieces of 300 workers.

## What the control plane did

| in the whole cluster, each second | before | after |
|---|---|---|
| Polls for blocks, forwarded ones counted twice | 22 to 25 | 21 to 29 |
| Reads of etcd | 123, 117, 120 | 58, 58, 61 |
| Probe writes | 5.7 | 3.7 |
| GET requests for reports, measurements and probes | 22, 21, 21 | 7, 6, 8 |
| Cores of etcd | 0.37, 0.42, 0.44 | 0.26, 0.24, 0.31 |
| Cores of the main processes | 0.37, 0.44, 0.43 | 0.28, 0.24, 0.30 |

The runs alternated. Tests competed with the second run of the new code. Idle, the same processes use 0.12 and 0.11 cores. The night itself was not run for this comparison.

**Reads were the load, not writes.** Each poll checked its client's revocation with a read of a majority. That is three linearizable reads, and for each one etcd's leader exchanges a heartbeat with all four followers.

| change | its own effect |
|---|---|
| A poll reads one member, and a majority only if that member's revision differs from the mirror's | Two of a poll's three reads. |
| Followers probe the leader's API twice a lease: every 8 s under a large load, not 2 | 2 writes and 6 reads a second. A blocked API port is noticed up to 6 s later, after at least 32. |
| After 30 s, a part asks for its batch's measurements with every fifth report, and for the cluster's CPU time every 30 s, not 10 | Most of the GET requests. A summary misses up to 30 s of a killed coordinator's CPU time. |
| The long lease is renewed every second, not twice | 6 requests a second, by calculation. A stall may last 15 s, not 15.5. |
| The parts' reports wake no maintenance step, the check for a changed mount has its own thread, and the checkpoint is written in place | Steps and mount checks were 6% and 4% of a follower's samples. |

Only the counts separate the changes. Their CPU time was measured together.

**The cost of the single read.** A revoked client's poll can pass if the mirror lags, and the member that answers is damaged so that it lacks exactly as many revisions. A coordinator that is cut off still refuses.
Every reply with a record still needs a majority.

| rejected | why |
|---|---|
| No read if the last is under 1 s old, and a revocation waits 1 s | A coordinator that is cut off would accept polls for that second, against docs/security.md. Not built. |
| Fewer polls | They free the shards' memory, and so open the next cells. Not built. |
| `GOMAXPROCS=1` for etcd | 0.28, 0.20 and 0.22 cores: too near the noise to give up [a third of the write rate](etcd-failover.md). |
| The scheduler advances every 48 ms, not 24 | `advance` is 72 to 81% of its time, here and in the simulated night's first minute, and its profile is flat. Every worker would wait longer for tasks, and the workers are the limit. Not built. |

**Wrong guesses.** Holder records are written with the plan, and none was added later. The five standby schedulers use 0.01 cores together. The fixes of 0.5.0 added the mount check and a rename for each checkpoint, and no request to the night's steady state.

## A tiny job

The [checkpoints](chunk-deletion.md) added 6 ms to the commits and 10 ms to the wait for the product, on three cores. No upload or stored product that a user can refer to is confirmed earlier than before.

| change | its own effect on three cores |
|---|---|
| The product's checkpoint overlaps the write of the read's audit record | The wait fell from 60 to 54 ms. |
| The checkpoint is one sector, overwritten in place | p50 151, 149, 143 ms without it, and 141, 141, 137 with it. 0.4.0 had 136, 138, 135. |
| The holder that is not needed is asked only after 25 ms | Half of the requests, on three coordinators. While a holder is down, a confirmation can take 25 ms longer. |
| The submission of `multiply` waits for its inputs' checkpoint, in place of their commits | Too little: that checkpoint then competed with the write of the plan. |
| **No reply waits for the inputs of `multiply`.** The product's checkpoint includes them. | One round of two. A store that goes back to before their commit has lost the job as well. |
| The sharings of deleted matrices go in one write every 0.25 s, and a job's only result with the job | About one write of 13. |

With the first four, an idle 32-core machine measured p50 96, 106 and 95 ms, against 92, 89 and 99 on 0.4.0. The last two halved the main processes' remaining excess of CPU time, in three noisy runs.
etcd's timer slack was no cause: a write took 5.1 and 5.4 ms with it, and 4.5 and 5.6 without.

## The order of CI's files

pytest-xdist starts the files with the most tests first, so files of a few long tests came last. With one run's 11,050 s of tests on 12 processes, that order calculates to 1,092 s.
An estimate by directory gives 1,006 s, and that run took 1,036. The times of six more files give about 940 s by calculation, against a floor of 921. Any further gain needs shorter tests.
