# What the transport costs the trusted machines

## Problem

A full-size job moves 7.5 GB between shards and workers, and 4.8 GB from shards to the clients, which run on the same machines.
The trusted machines have 140 core-seconds a job. Models wrote and ran these measurements, on four cores of a Zen 5 with a load of 15 to 80, so only alternated figures compare.

## Frames: near their floor, and left alone

Both ends on `TlsTransport`, 16 connections, 1 MB frames from and to memory that is not cached:

| CPU-s a GB | measured | AES-GCM | the kernel | `memmove` | the interpreter |
|---|---|---|---|---|---|
| send | 0.77-0.86 | 11% | 40% | 22% | 13% |
| receive | 0.65-0.87 | 14% | 35% | 15% | 22% |

The cipher and the kernel are the floor, at about 0.4. The rest is OpenSSL's copies and one call for each record. Only a record layer of our own would remove it, for about 2 core-seconds a job.
That does not justify writing cryptography. The library's TLS is [not within a tenth](transport.md#measured-a-third-time-before-the-peer-paths), so the transport stays.

## Products: shared memory

Between two processes of one machine, TLS, TCP and aiohttp copied each byte about ten times.

| option | result |
|---|---|
| HTTPS (before) | Shard 0.96-1.13, client 0.90-1.53 CPU-s a GB, with the checksum |
| **A ring of eight slots in a memfd, opened through `/proc` (kept)** | Shard 0.39-0.56, client 0.52-0.80, in four runs alternated with those: about 6 core-seconds a job |
| A Unix socket without TLS | Not built. It needs a listener and authentication of its own, and keeps aiohttp's copies. |
| `process_vm_readv` | Not built. It saves one more copy, but Yama refuses it to all but root on common systems. |
| Frames that are decoded in shared memory | Not built. It saves the shard's copy, but the shard's heap could no longer reuse that memory. |
| The client maps the ring, and decodes in place | Wrong: a slot could change after its checksum was verified. |

The ring has no lease and no release message. The client verifies its own copy, so an overwritten slot costs one more request, and a killed process leaves nothing behind.
A client in another PID or user namespace cannot open the ring, and got exact products by HTTPS.
The shard offers a slot only to a peer in its own network namespace. Otherwise a benchmark's modelled link would be bypassed.

I expected each copy to cost 0.1 s a GB. With other cores busy, one from and to DRAM costs 0.35.

## Small messages

On real machines the scheduler took 0.8 ms for each task, 60% of it in receiving and sending. A message in and one out cost 90 to 120 us here, with a flat profile:
41% interpreter, 34% kernel, 13% OpenSSL. The second `recv`, which only finds the socket empty, is under 3%.

Coalescing in the connection cannot help a worker: it sends a shard about one message a second. So the changes are these:

| change | its own gain |
|---|---|
| A busy scheduler blocks for a tenth of the most urgent task, up to 10 ms, after each `advance` | 40 workers at 200 to 400 tasks a second: 0.71, 0.76 and 0.87 ms a piece, against 0.88, 1.09 and 1.09. Wake-ups a piece fell from 1.2 to between 0.3 and 0.4. |
| The `Cancel` of a delivered piece leaves with the worker's next command | None that loopback shows: 1.23 and 1.27 ms. By count, it is one of a task's three packets to the worker, and a tunnel charges for each. |

The times of those runs varied twofold with the machine's load. One pair was slower with the pause (28.6 s against 15.2), and two were faster (8.5 and 9.0 against 11.3 and 9.6).
