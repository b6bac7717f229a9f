# Where the night's time goes

## Question, written before the runs

[The third night](third-night.md) recorded the coordinators' CPU time, and of the workers only that they were "97% busy". What do the workers do and wait for in each phase, how long is each phase's tail, and
which machines are last? Did the tuning after that night shorten the first cohort? One machine cannot hold 300 workers with 12 GB of shares each, and a quarter of the fleet has other codes and no first cohort of this size.
So the first run has the whole cluster and full-size jobs, but only three of the ten cohorts. The whole night follows once, after the changes that the first run suggests.

A second question came from the first run: do the new kernels of the workers and the shards gain on its processors, and are they exact there? They were written on another kind, so two machines of four cores ran them.

## The limit

**About 30 minutes**, set by the workers. A job is 1.6e13 multiply-adds for each of 4 primes, and privacy against 30 needs 179 pieces for 60 blocks: 1.91e14.
The 270 honest workers have 540 cores, half of them at a third of their speed. At 120e9 a second, the kernel's rate on an idle Zen 4 core, a job takes 4.4 s.
The coordinators' links allow 26 minutes ([probes](peers.md)). The trusted cores have no such floor, since their work a byte can still fall: at the third night's costs they need 39 minutes.

## Method

`benchmarks.night_phases` prints these figures. Each machine logs its kernel's CPU counters, and each worker samples the state of its task slot ten times a second. Times are in seconds from the first upload, to within 10 for workers.
"Network" is all time in the kernel and in the machines' tunnel. "Stolen" is time that the host gave to other machines. The fractions cover the time from the previous row's 90% to this row's. Models ran all of it.

## Before the changes: commit ccdf1e58, stopped after 16 minutes

The cluster had 6 coordinators of 4 cores and 300 workers of 2 cores. The five worker machines that I asked were Zen 4. I stopped the run after 49 of its 120 jobs, all exact, since its end would have left too little budget for the whole night.
So this table has no final tail. The run took 235 core-hours.

| phase, and who finishes it | half | 90% | last | coordinators' cores | workers' task slots | why the last were last |
|---|---|---|---|---|---|---|
| Upload the first cohort: 6 parts | 64 | 65 | 65 | 15% computing, 16% network, 1% disk, 19% stolen, 49% idle | no task | They wait for each other, and one machine had 65% of its time stolen. |
| Hold all 40 models: 270 workers | 567 | 571 | 572 | 45% computing, 26% network, 18% stolen, 12% idle | 21% computing, 10% slowed, 3% disk; **waiting 59% for shares**, 7% for tasks | No tail: a dealing reaches all at once. |
| Multiply, until the stop at 15 minutes | | | | 36% computing, 24% network, 15% stolen, **25% idle** | 50% computing, 27% slowed, 4% disk; waiting 20% for new cells | The slow machine's part had 6 jobs, and the others 8 or 9. |

A task took 216 ms at the median, and 597 at the 99th percentile; alone it takes 93. A job's rows arrived over 68 s at the median, and 344 at the 99th percentile. In the last minutes a job took 9 s, twice the limit.

- **The two sides took turns.** While the models were dealt, the workers waited. Afterwards they were the limit, and the coordinators had idle cores. In minutes 4 to 6 almost no task ran,
  since each part's second model was dealt before the rest of the first cohort.
- **One coordinator had 56% of its time stolen throughout**, and the status called it unreachable for minutes. It was not deposed, and no job failed.
- **Wrong guess: three cohorts would stand for ten.** With less reuse of each model the planner chose (15, 2, 2), not the night's (30, 1, 2). The workers' arithmetic is the same, but the models' shares are half as large, and a cohort's twice.
