# Status, metrics and logs

**Problem.** In a browser, the first status page showed a failed batch and a dead coordinator as healthy: a batch
deletes each job when it ends, and a registration vanishes with its lease. After 60 jobs, a failure and a revocation,
the logs held only start-up lines. With one scheduler, a further fault appeared: only the leader knows the workers, so
the other coordinators' metrics called all of them offline. Options marked "not built" were rejected by reasoning.

## Speed and time left

| Source of the rate | Result |
|---|---|
| The browser differences its polls | Not built: a reload loses the history, and the metrics and the command line need the same number. |
| The workers' own speeds | Not built: they are untrusted, count each prime and redundant piece, and ignore links and shards. |
| Finished products alone | Not built: interleaved jobs end in bursts, so the rate would be 0 for most of a group. |
| Each coordinator sums the progress of jobs from its mirror, once a second | Chosen. The leader's sum is served, because only it sees streamed rows. A new leader already has a coarser history. |

The samples are running totals, so thinning out old ones changes no rate. Idle time is not counted.

A batch of 60 products of 5,000 x 500 x 200 ran on 60 throttled workers, on a machine with a load of about 80 on 32
cores. Its leader was killed at about 53 s, and it ended at 79 s.

| At | 7 s | 11 s | 19 s | 28 s | 40 s | 52 s | 63 s | 71 s |
|---|---|---|---|---|---|---|---|---|
| True time left | 72 | 68 | 60 | 51 | 39 | 27 | 16 | 8 |
| The batch's estimate | 714 | 190 | 80 | 58 | 42 | 30 | 16 | 10 |
| `backlog_seconds` | 142 | 109 | 75 | 62 | 42 | 29 | 17 | 11 |

Both are too high at first, because uploads and the first shares take time and finish no row.

Backlog over speed has no value when nothing has finished. An infinite or absent sample gives an autoscaler nothing
to divide, and a large constant would scale out at every batch's start. The metric is then the time that the work has
waited. During a stall the window extends back to the last progress, so the value grows steadily and never jumps.

## The cost of a poll

The page polls once a second, on the event loop that also renews the coordinator's lease. These are medians of 7, in
CPU milliseconds of the client and the API in one process, with 300 workers, on the same loaded machine.

| Choosing a page of jobs | 400 jobs | 20,000 | 100,000 |
|---|---|---|---|
| One heap over all jobs, keyed by phase and time | 28 | 50 | 452 |
| Skip each phase that the counts place outside the page, and sort the others | 25 | 35 | 35 |

A search still reads every job: 57 to 121 ms at 100,000.

## The page

Replacing a table clears the selection. Pausing a section while text is selected would show old data as live, so the
page patches only the nodes that differ, and moves the other rows around a selected one. Freshness has its own timer,
because a request to a paused process neither succeeds nor fails.

## Logs

A batch's job IDs and matrix names hold file names, its name is a path, and its causes of failure quote labels. Two
shard events logged job IDs until this change. Events now carry the random `run_id` and the batch's ID.

| Who logs a change of a record | Result |
|---|---|
| The handler that commits it | Not built: retries repeat lines, and every new write needs its own. |
| Every coordinator, from its mirror | Not built: nothing is missed, but 12 coordinators write each event 12 times. |
| The coordinator that leads at that revision | Chosen. Changes between a leader's crash and its eviction are not logged. |
