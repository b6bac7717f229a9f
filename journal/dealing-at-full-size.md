# Dealing at the night's size

## Problem

[Dealing](dealing.md) had run only with small cells or a fifth of the fleet. The night has 300 workers, 24 shards and K, P, L = 27, 1, 2, so m = 186 of 270 dealers.
A dealing of A has 45 tiles, and one of B 39. Each sends the dealers 1.4 to 1.6 GB, and each recipient pulls 23 to 35 MB. A fallback of one costs 5 to 8 GB.
The questions were which timeout would fire at that size, and where a shard's time goes. Models wrote and ran all of this, on hyperthreads of a machine with a load of 35 to 120.

## Roofline of one job

`benchmarks/dealing_shard.py` runs a real shard's distributor over TLS to 270 connections. It spends 18.5 CPU-seconds for 2.97 GB, of which 1.6 in the kernel. The tunnel of the real machines adds 3.1 a GB.

| stage | volume | floor, at 1.5e11 multiply-adds a second | measured, from py-spy's samples |
|---|---|---|---|
| encode each recipient's tile, and its GMAC | 3.7e11, and 12.5 GB | 2.5 + 0.7 | 7 |
| z and the dealers' inputs | 4.3e11 | 2.9 | 4.5 |
| TLS and the kernel | 2.97 GB | | 3.5 |
| masks, residues and projections | | | 2 |

The same GEMM took from 2.0 to 3.9 s within minutes, depending on its sibling hyperthread. So the two GEMMs are within that noise of their floor, and only another algorithm gains much.
Uploads are 0.22 GB a job, at 6 to 8 CPU-seconds a GB on the shards and 3 to 4 on the client, with no function over an eighth.
The simulator counts 0.14 GB a job of chunks between coordinators, and 0.23 of projections. A holder cuts out the rectangle that a segment needs, so no byte of a chunk crosses twice for one pass.

The first cohort needs all 40 Bs, 536 GB with its A. I estimated 330 s of the trusted cores for it, against 260 s of the workers'. The workers limit every later cohort.

## What each change gains by itself

| change | gain |
|---|---|
| The wait for a quorum of recipients is 300 s, not 60 | Up to 48 dealings queue at each recipient. At over 1.3 s each, all would have timed out and been sent directly. Found by arithmetic, and shown by a test. |
| A recipient's budget counts only subshares | It pulls two dealings of B at a time, not one. Not timed. |
| A dealer evaluates ahead within its free memory | Before, 16 MB served all dealings, and each late recipient cost a pass over the tiles. A test counts the passes; not timed. |
| A shard encodes the next tile while the last one leaves | Simulated: the first products end after 188 s, not 205, and the eighth after 231, not 235. |
| MACs over blocks that stay in the L2 cache, with reused views | Three alternated runs of the whole shard: 4.9, 6.9 and 8.8 CPU-seconds a GB became 5.3, 6.0 and 6.7. With 69 workers, 5.0, 5.4 and 6.1 became 4.7. The views alone save 0.65 s a job. |
| The peer paths pause after a dealing times out for most recipients | 20 local workers that answer no peer: six jobs took 7 to 11 s each, and now 14 s and then 0.3 to 0.4. |

On 300 cold and saturated local workers, 14 dealings had no fallback, and recipients asked about 1% more dealers than they needed. So I left the hedge's delay alone.

## After the night

On the night's machines dealing cost 10 CPU-seconds a GB in the shards and 4 in the tunnel, so the first cohort took about 850 s, with the workers idle for 65% of it. My 330 s was wrong: it took this machine's
6.2 and 3.1, and shards that are never idle. The MACs were 30% of a shard's samples, and the dealers' inputs 10%.

I had rejected fewer spares, because recipients then pull 12% more subshares and I took the workers for the limit. Now a shard counts the excluded workers that are still connected as part of the malicious tenth,
and keeps two spares for each remaining one, but at least a tenth of the fleet. With the night's 30 exclusions m is 213, not 186, which by calculation saves 12.7% of the dealers' bytes, and about 7% of the trusted time of dealing.
Dealers may still lie beyond that count. Once a dealing fails for over a tenth of the fleet, the shard uses all spares again until it restarts. No real machine has run this.
On 20 local workers with two exclusions, a job's bytes fell by exactly what m = 14 in place of 12 predicts.

The MACs of one tile of B took 142 ms on busy hyperthreads, of which 29 in GMAC. Their GEMM has a depth of 32, and reaches under half the rate of the dealers' GEMM. Blocks of 4,096 residues for 30 recipients,
in place of 2,048 for 54, take 130 ms: medians of 15 alternated runs. Six other shapes took 135 to 155.

## What failed, and wrong guesses

- **I expected the cache to halve the MACs' time.** A first probe showed that, because the load fell while it ran. Alternated, A gains nothing and B about 30%. Larger blocks for 90 or 270 recipients are no better.
- **I suspected the interpreter lock** when a rehearsal on real machines sent 210 MB/s in place of 320. A shard switches threads only 1,300 times a GB. The profile gave dealing 4.1 CPU-seconds a GB, and the rest to results, which now overlapped it.
- **A pause in each shard** was the first answer to a partition. Every shard then paid for its own lesson: two or three slow jobs with two shards. The scheduler now pauses the fleet, and collecting with it.
  Failures within 3 s do not count, since they cost no wait.
- **Evaluating ahead only within free memory** took the old 16 MB from a dealer whose memory is full, which is when queues are deepest. It now has the larger of the two.
- **A job's status could lack its dealings' bytes**, which failed a test on a cold cluster. A shard reported them once 90% of the recipients had their tiles, and a small job needs fewer. It now reports each recipient.

## Not built

- **Redundancy in place of MACs.** T more subshares prove a tile if at most T dealers collude, at no cost to the shard. But T + 1 could then get honest workers excluded, which no number can today.
- **Check vectors that are revealed after the pulls** would save most of the MACs' time. Recipients would hold their tiles until half of the others have pulled, in several rounds.
- **Dealers that commit first** would save the same. Each sends the shard a Merkle root of its subshares, and the seal then reveals common check vectors. It needs one round, but a dealer evaluates twice, and
  both ends hash every subshare: about 30 worker CPU-seconds a job, by calculation. I would build this one next, with a review of its proof.
- **A linear hash in the kernel, before the GMAC,** would save a fifth of the MACs' time by a count of cycles, for a construction of our own.
- **Two tiles a write.** A dealer's tile of 133 KB fills three packets of 60,000 bytes to 73%. Pairs would save about 0.9 CPU-seconds a GB on the test machines, and little at an ordinary MTU.
- **Larger dealings** halve the pulls of A, about 20 s of the night, and delay the first block by about 12 s.

## Churn

A dealing costs its shard C x n / m shares, which is 46 for B and 83 for A, and never less than C. So a smaller group of newcomers is cheapest on the direct path, and larger groups are dealt to already.
Waiting for 92 newcomers would halve their bytes of B, and leave 15% of the fleet idle. Dealers that kept their inputs for newcomers would be gone themselves after a fifth of a turnover.

The larger cost is the holder limit, which protects privacy: at the default of 1.25, every quarter of a turnover renews every sharing in use. Simulated, with 100 workers on a thin uplink, 48 jobs and two turnovers:

| path | share bytes a job, calm | with turnovers | time |
|---|---|---|---|
| direct | 0.178 GB | 0.559 GB | 256 s, then 301 s |
| `auto`, which deals and collects | 0.067 GB | 0.253 GB | 103 s, then 148 s |

So churn is not cheap, and a strict expected failure shows it. A planner that knew the rate of turnover could choose smaller shares of B, or renew a sharing instead of serving its last newcomers.
