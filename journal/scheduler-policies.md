# One scheduler in place of three

[scheduling-rules.md](scheduling-rules.md) has what each rule gained when it was added. Figures here are simulated, on one seed
unless it says otherwise. A ratio is the time with a tenth malicious and half slowed 3x, over the healthy time.

## The problem

The plan's `limit` switched the scheduler at twelve places, in two files. Sets of workers were bare integers that booleans
multiplied. Nobody could say which of the twelve still mattered, since each had been added on top of the others.

## Which switches mattered

Each was removed in turn, and 27 cases were run with five behaviors: 60 and 300 workers, on 6 to 48 shards.

| removed | effect | outcome |
|---|---|---|
| Busy workers race, where shards are the limit | ratios -0.11 to +0.16, none near 2 | deleted, **wrongly**: see below |
| Half of the pieces make a task late, on slow links | none | deleted |
| A wave includes the whole holder group, whatever its links carry | none | deleted |
| The holder group grows by a margin | ratios -0.21 to +0.03 | deleted |
| A new holder is not one that has evicted the share | none | deleted |
| Only the first cell gives tasks ahead of shares, where shards are the limit | ratios -0.05 to +0.22 | one rule for both |
| Tasks ahead of shares only after a stall, as on slow links | **10.3** with hoarders | kept |
| The holder group | 7 to 36% more bytes | kept |
| Earlier deadlines on an idle fleet | **2.22** | kept |
| A task waits for both reused shares | healthy runs up to 36% slower | kept |
| Two rivals for a late task, not one | 1.25 to 1.76 | kept, and later capped |
| The group's cap; at most a quarter overdue; waves for workers slightly behind | none | kept: each answers a fault of real processes that the simulator does not show |
| Remembering who was late; idle workers first | under 0.2 either way | kept: several seeds had needed the first, and I ran one |

What is left of `limit` is who gets a reused share, in `policies.py`, and one flag of that policy, `has_slow_links`.
Half of the pieces as the quorum for *all* plans improved most ratios, by up to 0.36. I did not take it: on a swinging fleet
it would call the whole slow half late, and their rivals' pieces cross the links that limit the night.

**Not built: choosing the policy from measured rates as the job runs.** Placement orders shares worker by worker, and waves
order them for all at once, so a job that switched would build its masks many times. The choice also needs the batch's reuse,
which only the planner knows. The planner now has the measured rates instead.

`WorkerSet` made the simulated night's scheduler cost 73 to 96 us a task on a loaded machine, where bare integers had cost 45 to 65 on
another. That is 0.10 to 0.14 of a core for 300 workers. `scheduling/` has 60 named numbers and 2 unnamed; the same count gave 36 and 20.
`planning/` has 41 and 33. The package is about 650 lines longer, not counting the files that moved out, so the aim of less code is **missed** again.

## Three faults that the new structure showed

| fault | cause | before | after |
|---|---|---|---|
| The holder group grew to the whole of a healthy fleet. | A member that had evicted a share, or whose link was busy, was replaced by a newcomer, who needed every share. | 2 x 6 jobs on 170 MB caches: 57 orders, 4.5 GB a job | 25 orders, 3.4 GB |
| On slow coordinators, one shard sent a whole large share. | Segments were sized for a nominal 500 MB/s. They now follow the probed rate. | `cpu/batch`, links at a quarter of the demand: 126 s | 36 s |
| 93 cells that each lacked one piece ended one after another. | Each had 17 late tasks, and took all idle workers as their rivals. | 2.14 and 2.34 on 48 shards | 1.35 and 1.90 |

**One seed was too few.** With the third fix, seeds 2 and 3 still gave up to 3.24 on 300 workers and 48 shards, a size that my 27 cases
lacked. There, 24 of the 188 holders were malicious, and about 20 new holders raced one task at a time. That is what the first deleted rule had been for,
as its own journal entry said. It is back without the switch: busy holders race on any plan once the fleet is mostly idle. The worst of four seeds is now 1.68.

A cap of one spare task for each missing piece, in place of three, gave 1.99 where workers withhold their pieces.

## Failover

In a full-size night each failover discarded the shares in transit, and the new scheduler placed every segment anew, so shards read the
plaintext to project it again. Shards now report their projections to a new scheduler. Side b is also cut into segments of at most 10 s:
the shares that are partly sent fell from 94 GB to 65 GB on average, and from 157 to 116 at most. Neither has run at full size.
Keeping a worker's partial shares across a failover is untried.

## Tiny jobs

Nothing here was aimed at them, and they did not gain much. Beside large jobs, in three alternating runs of 100 calls on an idle 32-core VM,
21fe8c3 had p50 176 to 214 ms and p99 544 to 803; now 175 to 215, and 480 to 521. The 140 to 151 ms of the first release are **not restored**.
[latency.md](latency.md) traces the call: its time is in six consecutive writes on full cores, and none of it waits for the scheduler.

## Not measured again

At 21fe8c3, on processes, the swinging night on slow links took 25.1 s and 718 MB, where a fixed split took 37.5 s and 759 MB.
The simulated CPU-limited night put 96.8% of a swinging fleet's capacity into used pieces; a test still requires 95%.
