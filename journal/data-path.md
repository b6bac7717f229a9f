# The data path: bytes between coordinators, CPU time per byte, and the send window

This follows [share-waves.md](share-waves.md) and [transport.md](transport.md). "The batch" is 2 x 6 jobs of 30,000 x 2,000 x 4,000 on 300
workers and three coordinators, all on one machine. Its tiles (384 KB) and pieces (2.2 MB) have the size of the night's.

## The batch, before and after

An idle 32-core Zen 3 ran the two versions alternately, after one run of each that is not counted. Every product was exact. The later
version also has the scheduler's changes of the same period.

| each run | 21fe8c3 | b50b020 |
|---|---|---|
| the batch: trusted CPU-s a job | 26.3, 27.3, 25.7 | 21.9, 17.7, 18.9 |
| shares a job, GB | 5.81, 5.72, 5.70 | 4.29, 2.67, 2.85 |
| seconds | 43.8, 45.5, 43.3 | 41.6, 37.8, 38.8 |
| 3 x 20 jobs of the default night: seconds | 18.6, 18.9, 18.1 | 16.9, 17.4, 16.4 |
| their trusted CPU-s a job | 1.79, 1.82, 1.76 | 1.64, 1.70, 1.54 |

**The medians differ by 1.39x, which misses the target of 1.45x.** The three pairs give 1.20x, 1.54x and 1.36x. The worst run sent
4.29 GB, which is every share to all 300 workers; the others sent to about 200. I did not log its plan. My guess is that the planner
took the workers' processors for the limit. That choice, and a larger K for short batches, are what is left to try.

The whole default night (`--liars 30`), alternating on an idle Zen 3, took 109.3, 89.1 and 99.3 s at 21fe8c3, and 95.3, 89.9 and 112.5 s at
4fc6c8b. Trusted CPU was 1.51, 1.19 and 1.37 s a job, against 1.13, 1.08 and 1.47. Neither difference exceeds the noise.

## Bytes between coordinators

**Expected values.** The shard that collected a cell fetched both projections. At K = 43 a stripe's is 23 MB, and each cell of a job has
another one. Their product is 14 KB, and it is a sum over the inner dimension, so it can be computed in ranges.

| where the product is computed | projections moved for a full-size job, computed, counted once | kept |
|---|---|---|
| on the collecting shard | up to 560 MB of A, and B once for each shard | no |
| **on the owners of A's segments** | B alone: 10 MB for each shard and B, or the part that matches a segment | yes |
| on a fixed owner of each inner range | 15 MB, but 576 requests a job, and every cell waits for every shard | not built |

The values, the vectors and so the error bound are unchanged. A shard's own projections get 70% of the memory for projections, because
losing one costs its plaintext and masks again.

**Chunks.** The plan was to align chunks with segments. But an upload precedes its plan, and stripes cut chunks too. So the holder now
verifies the chunk and sends only the rectangle that the reader needs, under a new checksum. No alignment is needed, and no stored format
changes. Reading every chunk where a copy lies would save the remaining 0.15 GB a job, or 1% counted at both ends. It needs uploads placed by
column range and a scheduler that knows the holders, so I left it.

`benchmarks.trusted_profile` counts these bytes. In the batch they fell from 87 MB a job to 47 and 53, of which 28 are the uploads' second
copies. With the new job order below they were 70 and 78, and I did not find out why. These are single runs on a busy machine. The
full-size figures above were not measured.

**What the first night with these changes showed.** Two stored products were replicated eight frames at a time between saturated
coordinators, and two leases expired. Replicas now have the limit that reads had: two large frames for each process. After the failover,
shards timed out on each other's projections, and each then computed the same ones itself. A shard now waits for an owner that answers
probes, and concurrent requests share one computation. Neither fix has run on real machines.

## Where a shard's time goes

Shares of the shards' samples in the batch, on an idle 32-core Zen 3, before the changes to the job order and the send window.

| | 21fe8c3 | with the changes to TLS | its floor |
|---|---|---|---|
| encoding, checking and decoding | 35% | 37% | 1.3 to 1.6 times the multiplication alone ([kernel-night.md](kernel-night.md)) |
| AES-GCM | 13% | 14% | itself: this CPU has no AVX-512 |
| the rest of OpenSSL, and the masks' AES | 5% | 5% | |
| the kernel | 15-16% | 16-17% | one copy, which is a third of it |
| the interpreter | 16-18% | 13-15% | 0 |
| the C library, mostly `memmove` | 12% | 10% | OpenSSL copies each byte two or three times |

The arithmetic and the cipher are half of the time and near their floors, and the interpreter's profile has no peak. **So the batch's CPU time follows its bytes**, and
the largest gain came from the order of the jobs.

| change | its own gain |
|---|---|
| OpenSSL reads the received bytes in place, and decrypts straight into the piece's buffer | Receiving: 0.51-0.74 s/GB before and 0.41-0.53 after, on a busy Zen 5. The peak memory of 300 connections fell from 227 to 175 MB. With the two changes above, the batch went from 29.5, 22.5 and 21.9 s a job to 27.0, 19.8 and 21.5. |
| Records leave from one shared buffer, in slices of 64 KB | Sending: within the noise, at 0.58 s/GB. Memory fell to 149 MB. |
| The send window is polled once for several tiles | 7.5 socket queries a tile in place of 42, on a modelled link of 90 MB/s. On a real coordinator the polling had been 28% of the time under the GIL. |
| A grid passes over its As for each B, if only the As fit the caches | Shares fell from 4.8 to 3.4 GB a job in one pair of runs. Six Bs take 192 MB of a 180 MB cache. |

What failed, and wrong guesses:

- **The first version of the in-place read crashed the interpreter.** It kept a cffi export of a memoryview on the connection, and Python 3.11
  crashes when it collects both in a cycle. The transport's own tests passed; the API's tests found it. Every such export is now in a `with`
  statement, and a test searches the heap for one.
- Direct `SSL_read` calls without the in-place input gained little: 0.62-0.74 s/GB became 0.60. Slices of 32 KB made sending slower.
- A third of the first profile was the kernel clearing pages. That was a VM whose host takes free pages back. On a machine that keeps its
  memory, it is under 1% from the second run on.
- I expected the kernels to have room. They take 11 s of a full-size job on Zen 5, and 43 on Zen 3 with every core busy. Decoding is 25 of those,
  and a larger K makes it dearer.

## The send window follows the rates

In the night, a window of 4 MB for each shard kept 50 connections of a coordinator busy, with round trips of 55 ms. The link divides its rate
among them, so clients read 195 MB/s in all, finished blocks filled the shards' memory, and the inbound direction idled. Forced to 1 MB for 55 s,
the round trip was 21 ms, clients read 330 MB/s, inbound traffic doubled, and the total stayed at 2.8 GB/s.

| rule | |
|---|---|
| a fixed 1 MB | Limits a shard to 12 MB/s at a round trip of 80 ms. |
| shrink while the measured delay grows | Not built. One tile on a slow worker's link queues behind itself whatever the window, and workers control their own delay. |
| **the shard's probed rate, times one tile's time in transit without queueing** | Kept. That time is the tile over a worker's link rate, plus the median of the kernel's minimum round trips, plus one poll. It gives 1 to 1.6 MB on those machines, and 3.5 MB before any probe. |

Four stuck tiles would fill so small a window, so a tile now stops counting sooner. The floor of 10 MB/s for a shard is as before.
This rule has not run on real machines.

## A shard's memory can exceed its budget

After two failovers, one shard of the night reached 3.85 GiB of 3.25. The budget assigns 85%. By reading, not by measurement, these share the
other 0.5 GiB with the interpreter: up to 60 chunk frames of 8 MiB, up to 37 MB of coefficients for each thread that encodes or recomputes a
projection, and holes in a heap that is never trimmed below 1 GiB. The limits above reduce the first two. Nothing bounds the holes.

## The TLS transport stays

It was to stay only if it saves 10% of trusted CPU or time on real machines. **It saves 20% of trusted CPU** between the medians, and the
ranges do not overlap. Time shows no difference. Six coordinators, eight clients and 300 workers on ten machines (120 cores in all; Zen 5 on the machine that I checked)
ran 2 x 8 jobs of 30,000 x 2,000 x 4,000 at d064542, with and without the patch below, alternately, each from an empty cluster. Every run
moved 4.0 to 4.1 GB of shares and 2.3 GB of pieces a job, and every product was exact.

| separate machines | trusted CPU-s a job | seconds |
|---|---|---|
| uvloop's TLS | 31.5, 32.1, 31.9 | 70.7, 73.8, 75.4 |
| the transport | 28.6, 25.6, 25.2 | 73.7, 72.9, 62.1 |

The gain depends on the processor. On one idle Zen 3, alternating, with the same job order:

| the batch | trusted CPU-s a job | seconds |
|---|---|---|
| uvloop's TLS | 20.5, 17.7, 17.6, and 21.8 in a run that sent 50% more shares | 42.0, 35.7, 35.7, 41.6 |
| the transport | 16.1, 17.5, 17.5 | 33.6, 35.9, 36.1 |

That is 1% between the medians of the runs with equal bytes, and 8% between their means. On this CPU both OpenSSL versions have the same AES
code. On Zen 5 the recent one is four times as fast, and frames alone cost 0.45-0.6 s/GB against 0.64-1.2.

`benchmarks/alternatives/library_tls.patch` is the other design, with the reload of certificates and the abort at expiry. It leaves one TLS
stack and one policy. It loses the TLS alert that tells a refused peer why. The `ssl` module stays beside the transport: etcd needs a
check of the host name and TLS 1.2, and enrollment has no event loop.

## Two hedging loops remain

A chunk request needs several results, hedges only when probes go unanswered, and tries each peer at most twice. An API request needs one
result, hedges on a timer, and retries each coordinator until a deadline that ignores suspensions. As rounds of the first loop, it would not
retry a restarted coordinator while another stays silent. They share only the cancellation of the losers.
