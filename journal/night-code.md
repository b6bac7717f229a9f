# The night's code

The testers were models. "Traces" are the task times of 270 honest workers on real machines, in intervals of 10 s, from four steady minutes of a run with K, P, L = 15, 2, 2.

## Problem

[The third night](third-night.md) ran K, P, L = 30, 1, 2 with both sides near their limit. The workers' arithmetic, the pads and the dealing of A all fall with K, but R = 3K + 89 rises, and a worker gives a cell only one piece.

## Options

By calculation from that night's costs, the trusted side needs 25 minutes for the jobs, 8.7 to deal the As and 5.5 for the Bs. No code changes that sum by over 5%:

| option | trusted side | workers |
|---|---|---|
| K = 45 | 3% less: the pads' AES falls with R / KL, but their interpolation grows with R | too many pieces from slow ones |
| L = 3, with R = 2KL + 2T - 1, which another exponent layout reaches | 1% more: dealing moves from B to A | the same |
| P = 2 | half the bytes of B, and twice the pads | twice the parts |
| Three primes | impossible: a product needs 45.3 bits, and four primes have 48 | |

So the workers decide. Seconds a job, with L = 2:

| K (R) | 24 (161) | 30 (179) | 33 (188) | 36 (197) | 39 (206) |
|---|---|---|---|---|---|
| Traces, each interval alone | 8.06 | 7.49 | **7.41** | 7.45 | 7.58 |
| Traces replayed, running 100 cells ahead (at K = 30) | 8.04 | 7.21 | 6.94 | 6.74 | **6.61** |
| Traces, if a worker could give a cell several pieces | 7.89 | 7.02 | 6.70 | 6.43 | 6.21 |
| The simulator: 300 workers of 2 x 80 GMAC/s, cached shares, minutes 5 to 8, one seed | | 7.04 | | 6.45 | 6.35 |

[Running ahead](running-ahead.md) closes about 0.7 of the gap between the first and the third row. The cost model knew only the first, and now has that weight for collected batches of over ten minutes.
The limit on a collected R rose from 0.6 to 0.66 of the fleet, so **the night gets K = 36**. K = 39 gains under 2% more, and leaves less slack for lost workers.

| what else K = 36 changes | K = 30 | K = 36 |
|---|---|---|
| The task kernel on 139 and 116 rows, GMAC/s a core, three alternated runs | 159 to 164 | 149 to 165 |
| A shard's pads, CPU-seconds a job, two runs | 6.3 | 6.7 to 6.8 |
| Dealt bytes of A, and parts between workers, by calculation | | 8% fewer |
| 160 simulated jobs at a sixth of the size, limited by the coordinators | 1,221 s | 1,174 s |

It loses where the workers are the limit and the same half stays slow: 9% by calculation. The estimate of the degraded fleet takes no credit for running ahead.

## Three cells a shard

That real run took 9.0 s a job where its traces allow 7.2. Slow workers were 99% busy, and the fastest served only 90% of the cells while they were idle for 40% of the time. So the workers were not the limit: the window was.
With P = 2 a cell reserved 730 MB, so a shard held two, or one beside an unread block. Collected plans now have stripes short enough for three. Without that rule K = 36 would get 24 stripes from 2,830 MiB of shard memory on. No real machine has isolated its gain.

## Wrong guesses, and what was not built

- **I first reported that K = 30 is optimal,** from fixed classes of 135 fast and 135 slow workers. The slow half changes every minute, and the scheduler's lead evens that out.
- **The credit for all paths** made a dealt plan with K = 45 and direct pieces win at plausible rates, which nothing had tested. Only collected plans get it.
- **The pads' new, lower price** made P = 2 win where the links seemed slow, although the model prices neither the window nor a collector's latency. The old price stays.
- **Dealers could derive the masks' inputs from seeds,** which would save over half of the dealt bytes by calculation. The masks would then depend on the first dealer set, and secrecy on AES alone.

## Changed test

`test_the_night_is_dealt_and_collected_with_a_code_that_waits_for_no_slow_worker` required R <= 180. It is now `..._that_running_ahead_sustains`, and requires K = 33 or 36 with 48 stripes.
