# Changing a batch's code when the fleet returns

Real runs of 400 small jobs on 300 throttled processes, on a machine at a load of about 90. One run each.

## The problem

After 60% of the workers vanished for 20 s, most later jobs kept the small code, and the batch took 1.5x the calm worker time.

A batch forgot its code once the fleet had grown by half, but each cached sharing of another code also cost a factor of 2.5. A job whose A and B were both cached under the small code thus paid 6.25 for leaving it.
Its choice then became the batch's code again. That cause is from reading.

## Options

| Option | Result |
|---|---|
| Lower the factor for all plans | Not built. Noise in the workers' rates would change the code of a stable fleet, and each change shows the workers new sharings. |
| Try a new plan for each started job at each report of the fleet | Not built. 64 plans would block the leader for seconds. |
| **Price the change once the fleet has grown by 4%** | The new code must gain 4%, and the time to send all of the batch's shares again, spread over the remaining jobs. Sharings of other codes than the batch's cost nothing to leave. Started jobs without progress follow the batch. |

| | Before | Now | Target |
|---|---|---|---|
| 60% vanish for 20 s: worker time | 1.5x | 1.29x | 1.2x |
| Two turnovers of the fleet: time | 1.46x | 1.11x | 1.2x |
| The same: the coordinators' bytes | 2.9x | 3.0x | |

The turnover's calm run included a probe of about 2 s, so 1.15x is nearer the truth. I did not find which change gained that; the figure before is from another day's load.

## What remains

During the outage, promise 5 limits R to 0.57 of 120 workers. With T = 30 that code does a quarter of the large one's useful work, which by itself costs about 1.16x.
The rest is the 2 s before a stall is declared, the newcomers' start, and a final code with K = 51 in place of 55, which was chosen before the last workers had joined.

Newcomers are dealt to only in groups of over a third of the fleet. A dealing costs the shard as much as about 100 direct copies of a share of A, whatever its recipients, so three newcomers at a time cannot repay one.
