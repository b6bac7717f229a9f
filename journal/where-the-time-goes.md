# Where the night's time goes

[The unattended night](unattended-night.md) has the later table.

## Question, written before the runs

[The third night](third-night.md) recorded the coordinators' CPU time, and of the workers only that they were "97% busy". What do the workers do and wait for in each phase, how long is each phase's tail, and
which machines are last? Did the tuning after that night shorten the first cohort? One machine cannot hold 300 workers with 12 GB of shares each, and a quarter of the fleet has other codes and no first cohort of this size.
So the first run has the whole cluster and full-size jobs, but only three of the ten cohorts. The whole night follows once, after the changes that the first run suggests.

A second question came from the first run: do the new kernels of the workers and the shards gain on those machines' processors, and are they exact there? They were written on another kind,
so two machines of four cores ran them, for 6 core-hours: [shards](shard-kernels.md) and [workers](worker-time.md).

## The limit

**About 20 minutes on the whole night's machines, and 30 on those of the first run.** It is the largest of these:

| resource | work of a job | rate | the night |
|---|---|---|---|
| Zen 5 workers | 1.6e13 multiply-adds, times 4 primes, times 197 pieces for 72 blocks | 540 cores, half at a third of their speed, at 200e9 a second: a tenth of the night's tasks reached that | 16 minutes |
| Zen 4 workers | the same, with 179 pieces for 60 blocks | 120e9 a second, the kernel's rate alone | 30 minutes |
| Coordinators' links | 4.9 GB of results and 3.0 GB of shares | 2.63 GB/s for all six, the mean of [the second night](second-night.md), which they limited | 20 minutes |

The trusted cores have no such floor, since their work a byte can still fall. At the whole night's 101 core-seconds a job they need 28 minutes, if none is idle or stolen.

## Method

`benchmarks.night_phases` prints these figures. Each machine logs its kernel's CPU counters, and each worker samples the state of its task slot ten times a second. Times are in seconds from the first upload, to within 10 for workers.
"Network" is all time in the kernel and in the machines' tunnel. "Stolen" is time that the host gave to other machines. The fractions cover the time from the previous row's 90% to this row's. Models ran all of it.

## Before the changes: commit ccdf1e58, stopped after 16 minutes

The cluster had 6 coordinators of 4 cores and 300 workers of 2 cores. The five worker machines that I asked were Zen 4. I stopped the run after 49 of its 120 jobs, all exact, since its end would have left too little budget for the whole night.
So this table has no final tail. The run took 235 core-hours.

| phase, and who finishes it | half | 90% | last | coordinators' cores | workers' task slots | why the last were last |
|---|---|---|---|---|---|---|
| Upload the first cohort: 6 parts | 64 | 65 | 65 | 15% computing, 16% network, 1% disk, 19% stolen, 49% idle | no task | They wait for each other, and one machine had 65% of its time stolen. |
| Hold all 40 models: 270 workers | 649 | 653 | 654 | 45% computing, 26% network, 18% stolen, 11% idle | 23% computing, 12% slowed, 3% disk; **waiting 51% for shares**, 10% for new cells | No tail: a dealing reaches all at once. |
| Multiply, until the stop at 15 minutes | | | | 32% computing, 22% network, 14% stolen, **32% idle** | 54% computing, 28% slowed, 3% disk; waiting 15% for new cells | The slow machine's part had 6 jobs, and the others 8 or 9. |

A task took 216 ms at the median, and 597 at the 99th percentile; alone it takes 93. A job's rows arrived over 68 s at the median, and 344 at the 99th percentile. In the last minutes a job took 9 s, twice the limit.

- **The two sides took turns.** While the models were dealt, the workers waited. Afterwards the coordinators had idle cores. In minutes 4 to 6 almost no task ran,
  while [five stripes of the first cohort were late](idle-time.md).
- **Wrong guess: the workers were then the limit.** Their traces show that the fast half idled 30% of the time. A shard had room for only one or two cells of that code ([the fix](night-code.md)).
- **One coordinator had 56% of its time stolen throughout**, and the status called it unreachable for minutes. It was not deposed, and no job failed.
- **Wrong guess: three cohorts would stand for ten.** With less reuse of each model the planner chose (15, 2, 2), not the night's (30, 1, 2). The workers' arithmetic is the same, but the models' shares are half as large, and a cohort's twice.

## After the changes: the whole night, commit b93e4c9a

400 jobs took **41.6 minutes, 2.1 times the limit**, with help by hand. All were exact, and exactly the 30 liars were excluded. [The manual](../docs/performance.md#the-night) has the totals.
All 156 machines were Zen 5, and every job had the code (36, 1, 2), dealt and collected. The run took 500 core-hours. The machines differ from run to run, so the gain over the third night's 55.5 minutes
is not the changes' alone: BLAS on the trusted cores took 123 minutes here, and 145 there. The ratio to BLAS rose from 2.6 to 3.0.

| phase, and who finishes it | half | 90% | last | coordinators' cores | workers' task slots | why the last were last |
|---|---|---|---|---|---|---|
| Upload the first cohort: 6 parts | 20 | 21 | 21 | 24% computing, 37% network, 1% disk, 5% stolen, 33% idle | no task | No tail. |
| Hold all 40 models: 270 workers | 571 | 575 | 1,808 | 32% computing, 32% network, 9% stolen, **27% idle** | 17% computing, 8% slowed, 2% disk; **waiting 70% for shares**, 2% for tasks | A fault: the last are ten replacements, which joined at 1,350. |
| End the last task: 270 workers | 2,492 | 2,497 | 2,503 | 31% computing, 38% network, 11% stolen, **20% idle** | 42% computing, 24% slowed, 4% disk; **waiting 26% for new cells**, 4% for shares | No tail: the 6 s are within the trace's period. |
| Receive the last product: 6 parts | 2,490 | 2,498 | 2,498 | the same | the same | A slower machine, by 8 s: 18% of its time was stolen, against 7 to 11%. |

The ten destroyed workers are left out. The workers' machines were 44 to 54% idle, since a slowed worker sleeps, and spent 13 to 17% on the network.

| request | typical | slowest 1% |
|---|---|---|
| A task, counted at two threads | 81 ms | 227 ms |
| A product, from its first row to its last | 34 s | 161 s |
| A job from its submission, behind up to 160 others | 621 s | 1,136 s |

The third phase had three regimes:

| minutes | jobs | s a job | GB a job, in and out | coordinators idle | workers waiting for cells |
|---|---|---|---|---|---|
| 11 to 18 | 92 | 4.6 | 6.5, 3.1 | 18% | 21% |
| 18 to 33: the leader's power cut, and ten replaced workers | 129 | **6.8** | 8.5, **7.3** | 19% | 36% |
| 33 to 42: after the fix | 133 | **4.0** | 5.4, 1.4 | 25% | 16% |

After the power cut another coordinator led within 13 s, and a script restarted the machine and its part. No job failed. The longest gap between two products was 42 s.

### The hard case: a rule that kept its own trigger true

[A new rule](idle-time.md) gave no block to a machine whose client left blocks unread, to leave that client its cores. It gained 16% in the simulator, whose clients compete with the shards for cores and read at any rate.
Real clients do neither. Shards run at a lower priority, and the clients used 0.2 to 0.4 cores and waited for data in 95% of a profile's samples. A client read about 40 MB/s from each other machine, and a part needs 200 in all.
So a part that lagged once read everything remotely, and never caught up. From minute 12 one machine had no cell, and from minute 14 two. After the power cut most products crossed a link, and the restarted part fell 17 jobs behind.

The night would have taken about 48 minutes at that pace, and probably over 55 with that part's tail. I ran it unattended through both faults, and then decided that a measured fix was worth more than an unattended miss.
In minute 33 I loaded it by killing the six schedulers. Now such a machine still decodes its own client's blocks. The outbound bytes fell fivefold, and the lagging part ended with the others.
The last row flatters the fix, since the last minutes have no uploads and little dealing. In its first three minutes a job took 5.05 s.
At 4.0 to 4.6 s a job from minute 11, a night takes 35 to 38 minutes. **That is an estimate: the budget allowed no further night.**

### What stands in the way

Machines mostly waited, so the next gains are in how they coordinate.

1. **The models, 9 minutes in which the workers wait 70% of the time.** The coordinators were 27% idle there, where the simulator has 1 to 3%, and sent only 1.0 GB/s. I did not find what they wait for. The three models in transit are the first suspect.
   [Seeded inputs](shard-kernels.md) would cut those bytes sixfold, but break a fixed rule of dealing.
2. **Blocks of a part that is behind still go to other machines**, where it reads them slowly and in order. After the fix, three machines had few cells and up to 1.5 idle cores for three minutes, and the status said `client`.
3. **The network takes more of the trusted cores than all computing:** 38% against 31%. On these machines it is a tunnel, so only fewer bytes help.
4. **The workers got about 260 GB of the models again** in minutes 21 to 36, beside the replacements' 96. I did not trace it. The parts were then a cohort apart, so their disks may have held more cohorts than planned.

[Other limits](limits-measured.md), such as 2,000 workers, churn and sick coordinators, were measured on one machine.

## The thin uplink after the changes

Three alternated runs on a separate machine, before the changes (ccdf1e58) and after the first of them (32b7e612). The first run met a busy host.

| | before | after |
|---|---|---|
| Seconds | 67, 60, 54 | 57, 51, 52 |
| With a tenth of the workers killed | 59, 58, 53 | 53, 58, 60 |
| Bytes in + out, for each product byte | 1.08 to 1.22 + 0.53 | 1.08 to 1.15 + 0.46 to 0.51 |
| Trusted CPU-seconds | 147, 105, 108 | 94, 93, 81 |

A second series compared the final source (11a75023): 58, 60 and 55 s before, and 57, 52 and 50 after, with 1.08 to 1.18 + 0.47 to 0.50 bytes and 90, 79 and 77 CPU-seconds.
