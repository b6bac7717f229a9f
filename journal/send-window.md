# The send window on real machines

## Questions, written before the runs

In [the last night](where-the-time-goes.md) the coordinators idled 27% while they dealt the models, and 18 to 25% afterwards.

1. Is the send window the cause of the first? It follows the minimum round trip, and sits at its floor of 1 MiB. One machine has no tunnel, so it cannot show how late a loaded machine's acknowledgements are.
2. What do cells wait for afterwards, when every product is local?

The smallest cluster that can show both has one of the night's coordinators, and 25 machines of four cores. For the first question they run 300 small workers with T = 30, so that a shard has the night's connections and tiles,
and the window alternates every 20 s. For the second they run a sixth of the night: 50 workers with T = 5, and a sixth of the rows.

3. Afterwards: with the changes so far, what do the leader's power cut and replaced workers cost? The workers are the limit, so every second in which they idle lengthens the night.
   A failover needs three coordinators, so that cluster is half of the night's: 150 workers with T = 15, and half of the rows, stopped after about 13 minutes.
4. On that cluster a worker's thread reached 130 GMAC/s, and alone it reaches 230. Are a machine's own cores hardware threads of one another, and does Strassen's algorithm then gain? Four machines show that.
5. Reads are now coalesced for 15 ms, which one machine cannot judge. A sixth of the night alternates that every 40 s while it deals the models.

Models ran all of it, in one run each, on Zen 5 machines whose network is a tunnel on their own cores. The four clusters took 140 core-hours.

## 1. The window was full for two thirds of the time

The minimum round trip was 1.2 to 1.7 ms, the smoothed one 9 to 20, and the kernel's upper estimate 35 to 72. The old rule gave 1.4 MB. Successive periods of 20 s, with tiles of 86 KB:

| window, MiB | 8 | 1 | 4 | 1 | 2 | 1 |
|---|---|---|---|---|---|---|
| The machine's tiles, MB/s | 311 | 143 | 251 | 216 | 320 | 256 |
| Results arriving meanwhile, MB/s | 15 | 62 | 34 | 32 | 15 | 13 |
| Time with a full window | 6% | 70% | 18% | 64% | 47% | 62% |
| Idle cores | 5% | 9% | 5% | 12% | 9% | 13% |

Beside equally many results, a larger window sent **1.16 to 1.25x** as much. The cores were then the limit. I had expected 1.5x, since the last night idled 27%; with its six coordinators, the window was smaller.

| rule | |
|---|---|
| A fixed 4 MiB | Queues 0.1 s for each shard behind a thin uplink. |
| The measured round trip while the link is below its probed rate | Not built. A link that is full in both directions is below that rate in each. |
| **The probed rate times the kernel's upper estimate of the round trip, up to 40 ms and 4 MiB** | Kept. On a full link the window's own queue lengthens the round trip, so the bounds decide there: a shard with 30 MB/s gets 1.2 MB. With 30 ms the window was 3.6 MiB, and still full for 25 to 30% of the time. |

`test_the_window_covers_the_round_trip_of_busy_machines` fails without it.

## 2. Afterwards the workers are the limit

On a sixth of the night, a job took 4.0 s once the models were out. The workers' task slots were 98% busy, 28 of 30 open cells waited for pieces, and the coordinator idled 40%.
While it dealt, with a load average of 11 on four cores, it still showed 9% idle and 9% stolen. So about 82% of these machines' cores can be used.

## 3. Half of the night, at commit 855adb97

| seconds | what happened | workers' task slots |
|---|---|---|
| 0 to 145 | The first cohort was uploaded in 33 s, and dealt with three models. | 85% idle from 60 s on |
| 145 to 450 | A model took 8 s. The shards had 1.75 cores of each machine, and the tunnel and the kernel 1.1. | 25% waiting for shares. A task took 1.6x as long, since dealing shares its cores. |
| 450 to 510 | No job ended, while the second cohort was dealt. | 35% waiting for shares |
| 510 to 610 | A job took 4.3 to 4.5 s. | 95% busy |
| 610 to 730 | The leader lost power for 30 s. Another had the jobs after 13 s. Dealing and repairs then filled the two other machines. | 11 to 22% at the limit of held pieces |
| 760 to 870 | Six workers were replaced. | 91 to 93% busy, and 79% once the next cohort was dealt |

I gave the cluster back before I saw that its coordinators' files exceeded the size of a fetch. So their figures after 540 s are only those that I had printed.

**Wrong guess: larger writes would make the tunnel cheaper.** Raw TCP to 150 connections cost the sender's machine 2.8 to 3.0 core-seconds a GB in writes of 64 KB, and 3.3 to 3.4 in writes of 476 KB, with BBR or CUBIC.
The cost followed the packets received: 13.6 and 16.9 acknowledgements a MB.

## 4. Other tenants slow the kernel, and Strassen's algorithm gains 2%

**Wrong guess: a machine's own threads slow each other.** One thread alone reached 124 to 192 GMAC/s on four machines, and four threads as much each. GMAC/s a thread, with four threads, and the kernels alternated every 0.5 s:

| rows | kept kernel | `fused_strassen.patch` | one level, without Winograd's form | plain |
|---|---|---|---|---|
| 116, as in the night | 189, 131, 130, 162 | 190, 135, 133, 165 | 173, 127, 126, 148 | 170, 122, 116, 145 |
| 232 | 191, 113, 131, 146 | 198, 117, 142, 153 | 180, 113, 126, 139 | 160, 105, 124, 128 |

The patch fits one tuning only, and ties on an idle host, so it stays an alternative. Merging two tasks on one model would gain at most 5%: an idle core does 228 GMAC/s on 116 rows, and 240 on 232.

## 5. Coalesced reads gain about 4%

In alternate periods the coordinator moved 495 and 521 MB/s with them, in both directions together, and 486 and 480 without. The workers' event loops took 0.18 to 0.19 cores either way.
With all of the shards' changes, 39 jobs had ended after 297 s, against 35 after 300 s on the first cluster, whose machines were others.
