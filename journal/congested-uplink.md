# The peer paths on a congested uplink

The testers were models, on four cores of a shared machine, with the workers at a lower priority than the coordinators. Figures are single runs unless they show a range.

## Problem

[The night's tuning](third-night.md#what-the-tuning-cost-elsewhere) cost the thin uplink a tenth. Four cores cannot fill 1 Gbit/s, so I ran `thin_uplink.py --workers 50 --inner 500 --megabits-per-second 250`,
whose link allows about 45 s, and logged each fallback, grant and replaced collector with its cause. It took 80 s, and sent twice the planned bytes.

| cause | change |
|---|---|
| The send window did not count bytes that the machine's own interface queue had dropped, since the kernel shows them as unsent. It sent more, the buffers filled, the dealers timed out, and each dealing became three times its bytes in direct copies. | Unsent bytes count unless the peer's receive window is closed. |
| A tile stopped counting after the window's time at 10 MB/s, which is more than such a shard has. | It counts for at least twice the window's time at the shard's probed rate. |
| A burst of requests replaced all 15 samples of [the collectors' median](collector-timing.md) with ages near zero. Honest collectors at their fair rate were then late. | A wait is timed by requests that are at least half as old. That replaces the special case for replies without a payload. |
| The limit on a collected R gave the full-size check K, P, L = 10, 2, 1 in place of 15, 1, 2 in the simulator, with 1.7 times the bytes between workers. | The limit does not apply if the trusted side takes six times the workers' time. |
| The scheduler reserved all of the collectors' memory, so spares refused, and cells that had lost a collector went direct. | It reserves three quarters, and believes no claim above the fleet's usual memory after a worker's first collection. |

The tuning's loss probably comes from the third and fourth cause. The first two are older, and need a slower link. I could not confirm that at 1 Gbit/s.

## What each change gains

| 50 workers, 250 Mbit/s, in this order | seconds | bytes in + out, for each product byte | honest collectors replaced |
|---|---|---|---|
| before | 80, 82 | 1.24 to 1.27 + 0.92 to 0.96 | 7, 8 |
| the tile's time, the median and the larger R | 87 | 1.18 + 1.31 | 1 |
| and the dropped bytes | 59, 60 | 1.22 to 1.23 + 0.50 | 4, 1 |

With 100 workers, the full shapes and 400 Mbit/s, those four changes took 238 s and 1.33 + 1.46 bytes to 154 s and 1.22 + 0.44. Most of the remaining direct pieces there were from the first 45 s, while 5,000 handshakes saturated the cores.

The reserve for spares, with `staggered` liars: 89 s, 149 refusals and 697 pieces of direct cells became 72 s, 20 and 44. With `bad_collector`: 106 s, 81 and 470 became 95 s, 2 and 42.
A run of `bad_collector` with as many refusals as before took 86 s, so that difference in time is noise.

An alternated series on the final code met another test's load of over 500 on the same cores, and was stopped. Its one complete pair took 80 s before and 86 s after, with 1.23 + 0.94 and 1.31 + 0.51 bytes.
Two of its clusters did not start within the client's 30 s.

## Promise 5

A tenth misbehaves and half are slowed 3x, with `auto`, on commit 5320da81, which lacks the reserve for spares. Every product on processes was exact, and no honest worker was excluded.

| | healthy | `silent_peer` | `staggered` | `false_accuser` | `bad_collector` | `bad_dealer` | `slow_collector` |
|---|---|---|---|---|---|---|---|
| Those 50 processes | 60 s | 1.31 | 1.47 | 1.51 | 1.75 | 0.94 | 1.01 |
| Simulated: 2 x 10 full-size jobs on 300 workers, K, P, L = 15, 2, 2 | 223 s | 1.15, as a collector only | 1.11 | 1.33 | 1.07 | not simulated | not run |

The coordinators limit both rows. `bad_collector` costs most because its audit shares the link with the results that it keeps spoiling: 181 requests for 80 cells.
The full-size row was not repeated with [the night's new code](night-code.md). At a sixth of that night's size, random liars and a fixed slow half cost it 1.06x.

## Wrong guesses, and what is left

- **The window's floor alone would stop the fallbacks.** They doubled. A log of each shard's bytes in transit then showed 5 to 20 MB under a limit of 1.
- **Ranking nearly full collectors last** left the refusals at 77 and 136, and a reviewing model showed that it gave every role to a tenth that claims more memory.
- The short probe sees no outbound byte behind its own echoes, so a thin uplink always pays for the probe of 3 s. That is about 0.1 bytes each way at this size, by calculation.
- Pushes still time out while a cold fleet opens its connections, or as the link first congests. Each costs one direct piece.
