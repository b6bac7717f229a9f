# The network among workers

## Problem

Dealing needs a connection between every two workers: 44,850 for 300. On one machine they share its memory,
and a shard's connection was known to take about 0.3 MB at each end. The workers are untrusted, may sit behind NAT, and
may have no `serverAuth` certificate. The design asked for the library's TLS if it was within a tenth of ours.

All figures are from `benchmarks/peer_network.py`, on a 32-core machine with a load of 20 to 160, and cover both ends
of a connection. So CPU times are high, and only those measured alternately compare. Models wrote and ran the tests.

## Which TLS

30 workers, three alternated runs, glibc's default thresholds:

| transport | KB a new connection | KB after 750 KB replies | handshake, ms | CPU-s a GB, 750 KB replies | us a pull and its 8 KB reply |
|---|---|---|---|---|---|
| TCP without TLS (the floor) | 6 | 6.5 | 0.4-0.5 | 0.7-1.0 | 98-104 |
| uvloop on OpenSSL 3.0 | 607 | 2,047 | 13.3-13.9 | 3.2-3.5 | 169-186 |
| **`TlsTransport` (kept)** | 93 | 93 | 7.0-7.5 | 2.5-2.8 | 223-228 |

The library wins by a fifth on small frames, and loses on the rest. Its buffers would take 92 GB for 300 local workers. The `ssl` module also cannot pin a
certificate without a trust store that is rebuilt for each joiner. The benchmark keeps it as `--transport library`.

OpenSSL alone, in a hot loop without sockets, takes 73 KB and 2.4 ms for a pair. Memory is therefore within 1.3x of
its floor. A handshake is at 2.5 to 3x: `perf` gives 39% to the interpreter, 29% to OpenSSL and 21% to the kernel, and no function
of ours stands out. A real worker pays about 1 s, once. 300 local workers pay 294 CPU-s, which took 20 s.

| change | its own gain |
|---|---|
| One connection serves both directions, and a dial is cancelled when the peer's arrives | 45,066 connections for 300 workers, and not 89,700 |
| The output BIO is replaced after a large write, because a memory BIO never shrinks | 221 to 92 KB a used connection. A shard's send cost 0.71-0.76 s a GB, against 0.59-0.74 without; its peak memory fell by 21 MB |
| `mallopt` thresholds in `worker run`, which local workers already had | 2.45-3.67 to 1.89-2.14 CPU-s a GB, with TCP at 0.9-1.3 |
| A payload under 16 KB shares its header's record, no empty `SSL_read`, no new BIO after a small write | 4 to 5% of a small pull, together |

Peer connections also have a 1 KB staging buffer, released record buffers and no heartbeats. These were there from the start, and were not measured apart.

## What limits a large fleet

One 12,000 x 1,000 x 1,000 job on 300 local workers, with T = 30 and `data_path="peers"`, was exact, and a worker took 86 MB.
It took 56 s and 774 worker CPU-s, against 3.3 s and 15 directly. The handshakes explain 300 of them. Most of the rest is
the cost of a message: 60% of the samples were in the interpreter, and 5% in OpenSSL. A dealing has one pull and one reply
for each recipient and dealer, whatever its size. So small dealings cannot pay, and the transport cannot change that:
plain TCP would only halve the cost. The shards also sent twice the direct bytes. The likely cause is that recipients timed out during the
handshakes, so roles now have `connect_peers` and `handle_first_connection`.

## Identity

A peer is (name, point, fingerprint). The shard takes the first two from the cluster's certificate, and the
self-signed certificate must repeat them. With the fingerprint alone, a liar could announce an honest worker's, and dealers would
take that worker for the liar.

**A wrong guess:** I first checked the pin after the handshake, at both ends. A liar then announces an honest worker's address.
Everyone who dials the liar completes a handshake with the victim and hangs up, and the victim drops its real connection to them.
A test found this. The client now checks the pin in the verify callback, before it sends its own certificate.

The server still checks after the handshake, and waits up to 5 s without reading. A newcomer often has its directory before
the others have theirs, and a refusal would start its backoff.

Both ends may dial at once, so a link can have two connections. A peer may write to only one. Otherwise it could start
the same payload on both, and change the buffer after a collector has hashed it.

## Directories and leases

A shard sends a directory only with the first peer index that a worker needs, and then only changes. A lease is requested when a role
asks for it, so idle workers have no timer and send nothing. Against the release, on 40 workers in three alternated runs,
a worker's start took 58-64 ms of CPU against 55-64, and a tiny job 23-24 ms of all workers' CPU against 22-26.

A worker announces an IP address, never a name. Otherwise a liar's slow name server would occupy the resolver threads that
honest workers need to reconnect to the coordinators.

## Tried and removed

- **Accepting only after the first directory** would save about 1 ms at the start. But an operator's test of a new port then hangs.
- **Refusing `peer_host` without `peer_port`** stopped a worker whose port was removed from its file. The host is now ignored.
- **A CPU charge of 1 ns for each discarded byte**, near the true cost, would pause an honest peer after 50 MB of spare parts, by calculation. It is 0.1 ns, as on a shard.

## Changed tests

`test_every_payload_that_a_throttled_link_queues_ends_its_transfer` now expects one transfer, not three, when the connection is lost. A
throttled connection begins a payload only after it has delivered the frames before it, since roles choose buffers by those frames.

## Review

A second model, which wrote none of the peer paths, read this code and tried to break it. It found no way past the pins or the leases, and tests failed for
each of four mutations: `serverAuth`, either pin, and a lease that never ends.

- **The CPU budget belonged to a certificate.** A worker may announce another one on each of its 4 connections to each of 24 shards, and so could take
  96% of each peer's core, by calculation. The budget now belongs to the name.
- Discarded payloads are charged a tenth of their cost. The liars' own uplinks bound that: 30 of 400 MB/s take about 4% of each honest core. The docs now say so.

### The rank of what colluders receive

`tests/cluster/test_colluding_view.py` multiplies zeros, so the workers' logs are linear in the masks, z and the pads. It solves for those from T logs, recomputes every
other share, dealer's input, subshare and MAC from them, and takes the joint rank of the secrets. It finds a z that is derived from its tile, and a pad key that is derived from its author.

The same test ran once on 300 processes with T = 30 and `data_path="peers"`. Of the 75 workers that logged, 30 misbehaved in all 17 ways. Three lost their caches, and the leader was killed.

| check | result |
|---|---|
| products | 4 of 4 exact |
| exclusions | 9 liars, and no honest worker. Every constant liar whose part a logging collector was told to use is among them. |
| rank | Full, over 9,412 rows in six groups: 780 masks, 2,280 z, 146 pads, and 6,206 raw rows whose secrets the logs did not determine |
| recomputed | 164,706 subshares and 1,163 MACs. For 86,638 subshares the logs lacked T shares or inputs. |

It ran again on commit be6b6cf3, on four cores. The first run failed: its products were exact and its ranks full, but the logs had no pad. A small job on a fixed path had meanwhile got one stripe,
and two of the four jobs moved nothing between peers, probably because the cold handshakes had paused those paths. The large variant now has shards of 32 MiB, which force 12 or more stripes, and first waits until a job is dealt.
No assertion changed, and a second model judged it as strict. It passed in one run: 4 exact products, 10 liars and no honest worker excluded, and full rank over 11,587 rows (4,440 masks, 5,580 z, 1,228 pads and 339 raw rows).
All 290,961 subshares and 2,520 MACs were recomputed. Two of the jobs ended on plans for under 70 workers, as after a stall.
