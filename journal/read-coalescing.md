# Small messages and packets on the peer paths

## Problem

By a count of the protocol's steps, a job of the night brings the shards about 45,000 small messages, and a worker handles 8,000 for each model.
[A round trip](transport.md) had measured 61 us in a tight loop. On the test machines each received packet costs another 50 to 100 us in the tunnel, even a bare acknowledgement.

Models wrote and ran all of this, on a busy Zen 5. **None of these changes was timed alone on real machines.**

## A wake-up costs more than its message

One process received 450 messages a second on 270 TLS connections, and answered half of them. Another of its threads interpolated pads on the same core, as in a shard or a worker.
The profile was flat, probably because the kernel had evicted the interpreter from the caches. The event loop's microseconds for a message, in three alternated runs:

| reads | |
|---|---|
| by the event loop, as before | 179, 187, 193 |
| through a second epoll instance, at once | 185, 203, 191 |
| **through it, at most every 15 ms** | **93, 102, 90** |

Sleeping in the loop itself gave 86 to 106 at 10 ms and 68 to 72 at 20 ms, but it would also delay timers, writes and the threads' results.

A shard coalesces only while it deals or collects, and has no other cell and no link probe. A worker coalesces its peers' connections for a second after a large payload. Input after an idle interval is read at once.
The price is up to 15 ms for each hop of a dealing or a collection. On local clusters of 8 and 24 workers with three saturated cores, batches took 7.5 to 8.2 s against 7.9 to 9.2, and 16.8 to 17.0 against 16.8 to 18.3.
There the loops' CPU time fell by under a tenth, since a saturated machine batches its reads anyway.

## Fewer messages and packets

| change | its own gain |
|---|---|
| A dealer requests its lease with a dealing's last tile. It had renewed it every 2.5 s while tiles arrived, for the 20 to 40 s that the night's dealings take to fill. | By calculation, most of 2,600 round trips a second in the fleet. The simulated thin uplink takes 53 and 49 s either way |
| A shard reports a large dealing's traffic to the scheduler once a check, not for each of 270 recipients. | At most 20 messages a second for each dealing. Not timed |
| After a large payload, its receiver sends a pending acknowledgement and then delays the next ones. Linux otherwise acknowledges every segment that follows an idle time. | On loopback, with payloads 0.4 s apart: 1.0 acknowledgement for 2 segments in place of 2.0, and 1.15 for 6 in place of 5.35 |

Delaying without that first acknowledgement left half of the payloads of one segment unacknowledged after 15 ms, which would hold the send window.
On a local cluster, whose connections are seldom idle, the workers received 10,600 to 11,400 bare acknowledgements in place of 13,500 to 13,900, and the shard about as many as before.

## Not built

- **The author's hashes, relayed by the collectors** with a MAC under the pad key, would save one of the three messages of each piece: about 1.3 core-seconds a job, by calculation.
- **Subshares without pulls** would save about 4% of a worker's CPU time while models are dealt. Pulls are what bounds a recipient's memory.
