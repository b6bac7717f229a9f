# Transport: the CPU time of moving bytes

A full-size job sends 14 GB of shares, receives 15 GB of pieces, and writes, replicates and serves 4.8 GB of
result. At 1 to 2 CPU-seconds per GB that is about 55 core-seconds, half of the trusted budget.

`python -m benchmarks.transport frames` measures one shard with 300 mutual TLS connections: 400 KB tiles
out, 1 MB pieces in, and small round trips. `chunks` measures the result's path. All figures come from a
32-core AMD EPYC VM at a load average of 150 to 550, so **ignore gaps under 15%**. In the two large tables the
variants ran at the same time, three times, with `--gigabytes 1.5`: the load changed too fast for alternating
runs to agree. The interpreter is CPython 3.11 with OpenSSL 3.0.19.

## The cause was the cipher's implementation

I expected memory BIO copies and Python callbacks to dominate. That was wrong. `perf` put libcrypto first,
ahead of the kernel, and `openssl speed` gave the reason: version 3.0 does not use VAES.

| GB/s, 16 KB blocks | AES-128-GCM | AES-256-GCM |
|---|---|---|
| OpenSSL 3.0.19 | 1.9 | 1.7 |
| OpenSSL 3.6.5 | 7.6 | 7.2 |

So AES alone costs 0.57 s/GB on 3.0 and 0.14 on 3.6. The kernel adds about 0.2 to 0.35, by its share of
the samples. The roofline is then about 0.8 on 3.0, where uvloop already was within 1.2 to 1.4 times of it, and
0.4 on a recent version. The cryptography package, already a dependency, contains a recent OpenSSL (4.1.1 here),
and pyOpenSSL, from the same maintainers, exposes its TLS.

## Options, each by itself

Medians and ranges. A round trip is one small message in and one out.

| variant | send, s/GB | receive, s/GB | round trip, us | peak MB |
|---|---|---|---|---|
| `uvloop` (before) | 0.96 (0.88-1.06) | 1.11 (1.04-1.28) | 47 | 496 |
| `asyncio` | 0.96 (0.94-0.99) | 1.15 (1.09-1.36) | 66 | 448 |
| `uvloop+aes128` | 0.98 (0.81-1.16) | 1.01 (0.93-1.21) | 45 | 497 |
| `uvloop+default_malloc` | 0.99 (0.86-1.01) | 1.17 (1.08-1.19) | 44 | 495 |
| `ssl_socket` | 1.02 (1.01-1.15) | 0.94 (0.88-1.06) | 49 | 135 |
| `aiofastnet` | 0.89 (0.88-1.12) | 1.00 (0.90-1.05) | 41 | 305 |
| `pyopenssl_socket` | 0.70 (0.61-0.84) | 0.78 (0.75-0.91) | 51 | 143 |
| **`privmm`: pyOpenSSL on memory BIOs (kept)** | 0.65 (0.64-0.73) | 0.87 (0.84-0.93) | 61 | 254 |
| `privmm+default_malloc` | 0.71 (0.62-0.87) | 1.08 (1.01-1.08) | 71 | 254 |
| `uvloop+other_python` (OpenSSL 3.6.5) | 0.60 (0.49-0.69) | 0.73 (0.66-0.75) | 41 | 504 |
| `aiofastnet+other_python` | 0.61 (0.54-0.67) | 0.58 (0.53-0.62) | 36 | 304 |

- **asyncio against uvloop.** Equal for bulk bytes. uvloop stays for its small messages.
- **AES-128.** 6 to 8% of the cipher's time, and invisible in the total. AES-256 stays.
- **A non-blocking `ssl.SSLSocket`.** It saves the copies, and pays for one system call for each record sent and
  two for each received: the ssl module cannot enable read-ahead. Before TCP_CORK, its send cost 1.34, against
  0.82 for uvloop in the same alternating runs.
- **aiofastnet 1.2.0** belongs to aio-libs and takes one line to adopt, but gains only about 10%. Its source gave
  three reasons against it. It writes each peer's certificate to a temporary file, so a full disk would fail
  every handshake. Its handler for EMFILE calls a method that sockets lack. It finds `SSL_CTX` by the memory
  layout of a CPython object. A connection closed during the handshake also broke logging in the benchmark.
  Buffers from 32 KiB to 1 MiB changed its memory (169 to 559 MB), and its CPU time within the noise.
- **pyOpenSSL on the socket** is as fast as the kept design, or faster, and smaller. I wrote it in full before I
  saw that pyOpenSSL sets `SSL_MODE_AUTO_RETRY` on every connection, with no way to clear it. One read would
  then last as long as a worker streams KeyUpdate messages, and block the shard's loop. This is from reading,
  not from a test. With a memory BIO, a read ends with the bytes that we supplied.
- **Slice size.** 64, 128, 256 and 512 KiB gave 0.85, 0.86, 0.88 and 0.92 to send and 1.13, 1.17, 1.14 and
  1.20 to receive (uvloop in those runs: 1.14 and 1.35), with peaks of 203, 255, 350 and 467 MB. Kept: 128 KiB.
  Reading only 64 KiB for each readiness event was clearly bad, at 1.3 to 1.7.
- **malloc.** The shards' existing thresholds are worth 0.2 s/GB received with the kept design, and halve its
  page faults. A run has 36,000 faults, against 98,000 on uvloop.
- **The GIL** is released twice for each record received. With a second thread that computes without the GIL
  (`--kernel-thread`), the kept design cost 0.67 and 0.86, and uvloop 1.04 and 1.18, so the gain holds. aiofastnet
  keeps the GIL during AES: in the least loaded run the other thread was busy 21% of the time, against 49 to 69%.
- **Kernel TLS** is not in this machine's kernel, and was not tried.

## The result's path

The data ports and the replicator use the same transport. A client still uses the ssl module.

| s/GB | write and send | replica | serve a download | upload, both copies |
|---|---|---|---|---|
| `uvloop` (before) | 1.75 (1.61-1.95) | 1.83 (1.63-2.16) | 1.59 (1.50-1.76) | 4.81 (4.53-5.05) |
| `aiofastnet` | 1.65 (1.54-1.69) | 1.60 (1.42-1.66) | 1.61 (1.42-1.75) | 5.26 (5.17-5.69) |
| **`privmm` (kept)** | 1.48 (1.39-1.72) | 1.64 (1.24-1.93) | 1.33 (1.19-1.42) | 4.37 (4.29-4.56) |
| `uvloop+other_python` | 1.24 (1.23-1.44) | 1.34 (1.29-1.65) | 1.09 (1.07-1.34) | 3.76 (3.72-4.36) |

The 2.7 for a write in [chunks.md](chunks.md) is not comparable: that script had no warm-up, and ran without the
shards' malloc thresholds. A small write took 22 to 35 ms in these runs against 13 to 18 for uvloop, but 9.5 and
9.8 against 10.0 and 11.2 in alternating runs without bulk writes, so I attribute the gap to the shared disk.

## The gain, and its price

End to end (`benchmarks.night`, 8 jobs of 10,000 x 4,000 x 2,000, 30 workers, three coordinators, old and new at
the same time), trusted CPU a job went from 7.05, 6.20 and 6.45 s to 6.49, 5.83 and 6.28 s: 3 to 8%, or about 0.2 s
for each GB moved. Projected from the tables, a full-size job goes from 55 to 44 core-seconds of transport.

The price is 380 lines that we must keep right, 14 us more for a small round trip, and **a loss of 8 to 20%
against uvloop on an interpreter that has a recent OpenSSL**. I kept it because OpenSSL 3.0 is the system's
version on Debian 12 and on Ubuntu 22.04 and 24.04, and one code path is better than two. Remove it when such
systems no longer matter.

Receiving is still twice the roofline. pyOpenSSL's `recv_into` handles one record, with an allocation and a copy:
in a loop without sockets, decryption cost 0.53 s/GB against 0.35 for encryption, which takes one call for a
slice. Calling `SSL_read` directly would need pyOpenSSL's private attributes. Chunks also pay for three copies in
and around aiohttp, which has no `BufferedProtocol`.

## Measured again, after the redesign

The rule: remove the transport if it gains under 10% of trusted CPU. The two measurements disagree.

| | uvloop's TLS | this transport |
|---|---|---|
| `frames`, five alternating runs: send, s/GB | 0.96 (0.75-1.01) | 0.59 (0.52-0.63) |
| receive, s/GB | 1.04 (0.98-1.15) | 0.68 (0.65-0.71) |
| peak MB | 501 | 256 |
| 12 jobs of 30,000 x 2,000 x 4,000 on 300 workers, idle 32-core VM: trusted CPU-s a job | 34.8, 27.4, 27.9 | 27.8, 26.5, 28.0 |

For the last row, the shards' `serve_tls` and `open_tls_connection` were replaced by the event loop's own, in alternating runs.

By the first rows, a full-size job's 34 GB save 12 CPU-s, which is 30% of the 41 s that the design allows. They predict 2.7 s for the
batch's 7.4 GB, or 10%. **The batch shows no gain beyond its noise**: 7.0, 0.9 and -0.1 s. I did not find out why.

I kept the transport. The batch costs three times its roofline, so the share of TLS grows as the rest shrinks. The transport also
closes a connection when its certificate expires and loads renewed certificates, which uvloop would need written again. If the batch
still shows under 10% once it is near its roofline, remove it. Until then the TLS policy stands twice, for two libraries.

## Measured a third time, before the peer paths

The rule: remove the transport, which uses pyOpenSSL's private attributes, if the library's TLS is within a tenth. **It is not, so the transport stays.**
Three alternating runs on four cores of a busy Zen 5, with OpenSSL 3.0.19. Medians and ranges:

| | asyncio | uvloop | this transport |
|---|---|---|---|
| `frames`: send, s/GB | 1.19 (1.11-1.20) | 1.09 (1.08-1.28) | 0.73 (0.72-0.88) |
| receive, s/GB | 1.47 (1.22-2.10) | 1.42 (1.33-1.57) | 0.72 (0.66-0.76) |
| round trip, us | 73 | 58 | 70 |
| peak MB | 426 | 422 | 163 |
| `chunks`: upload, s/GB | | 6.82 (6.45-7.05) | 5.11 (4.86-5.48) |
| serve, s/GB | | 2.13 (2.08-2.25) | 1.95 (1.70-2.19) |
| 2 x 3 jobs of 12,000 x 2,000 x 2,000 on 12 workers: trusted CPU-s a job | | 2.12, 2.18, 2.01 | 2.13, 1.83, 1.82 |
| the workers' event loops, CPU-s | | 8.0, 7.9, 7.4 | 12.0, 6.2, 6.0 |
| seconds | | 10.5, 11.8, 10.1 | 12.6, 10.4, 10.4 |

End to end, uvloop costs 16% more trusted CPU between the medians, and 9% between the means, which include the slow first run of the series.
That alone is close. With the 20% on [separate machines](data-path.md) and the per-byte figures, it decides. Time does not differ.

`benchmarks/alternatives/library_tls.patch` now conflicts in four files. The last three rows replaced only `serve_tls` and `open_tls_connection`, so
uvloop ran without the limits on handshakes. `frames` had also stopped working: its 300 connections had one worker's credential, which a listener limits to a few.

## Found on the way

conda-forge's Python has no `socket.TCP_NOTSENT_LOWAT`, so every worker connection raised an exception there.
The constant is now written out.
