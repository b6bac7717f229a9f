# Dealing: the workers expand the shares

## Problem

In the night a shard sends every share to every worker: 11 GB a job, of which the inputs are 0.65. The coordinators' links set the pace, so
more workers gain nothing. The design of the algebra was given: slice a tile m ways, mask it with T more terms, and let the workers evaluate and
interpolate. Everything else was open. Models wrote and ran all of this, on a 32-core machine with a load of 30 to 190. So CPU times are
high, and wall times are single runs.

[Dealing at the night's size](dealing-at-full-size.md) continues this entry.

## Roofline of one full-size job

K, P, L = 43, 1, 2; T = 30; 270 dealers; m = 180. `benchmarks/dealing_stages.py` gives the CPU-seconds. The floor is the multiply-adds at 1.5e11 a second,
which the task kernel reaches on these cores.

| stage | volume | floor | first version | now |
|---|---|---|---|---|
| shard: dealers' inputs on the link | (73 x 14 MB + 32 x 24 MB) x 270 / 180 | 2.1 GB without spares | 2.7 GB | 2.7 GB |
| shard: encode each recipient's tile | 3.2e11 multiply-adds | 2.2 | 7.3 | 4.2-5.2 |
| shard: digest it | 10 GB | | 7.8 with SHA-256 | 0.7-0.9 |
| shard: z, and the dealers' inputs | 3.8e11 | 2.5 | 3.5 | 3.5-4.5 |
| fleet: evaluate subshares | 3.8e11 | 2.5 | 166 one at a time | 6.4-12 |
| fleet: rebuild tiles | 1.4e12 | 9.5 | 18.3 | 18.3 |
| fleet: the same, while locating 30 liars | | | 24 | 24 |
| fleet: pulls, at 0.22 ms each | 150,000 | | 150 | 33 |

The bytes are computed. The pulls follow from the subshare sizes of a full-size simulation: 17 to 21 KB at first, and now 52 KB for A and 141 KB for B.
In the first of those simulations a dealer held at most 61 MB, and a recipient 77 MB. The fleet's tasks take over 1,000 CPU-seconds, so its stages were not tuned further.

A real shard spent 3.3 CPU-seconds for each GB that it sent to 30 dealers, in one job of 6,000 x 20,000 x 100 without reuse: 1.0 in TLS and the kernel, 0.5 for z and the
dealers' inputs, 0.5 for the recipients' tiles and MACs, 0.5 for the coefficients and projections, and 0.8 for chunks, pieces and the rest. No stage is over a third.

## What each change gains by itself

| change | gain |
|---|---|
| AES-GMAC under a key of each recipient, in place of SHA-256 | 7.8 to 0.7 trusted CPU-seconds a job |
| Encoding 90 recipients at a time, not 24 | 7.5 to 5.0, with the MACs. All 270 at once give 4.6, for 92 MB. Blocks of columns that fit the cache were slower: 6.4-8.0. |
| A dealer gathers pulls, and evaluates them in one GEMM | 166 to 6-12 fleet CPU-seconds |
| It also evaluates for those that have not pulled yet, up to 16 MB | A small dealing needs one evaluation, however its pulls are spread. The difference was within the noise of 50 processes on busy cores. |
| A dealing may take 3/4 of its shard's part of a dealer's memory, and a segment is one whole dealing | Simulated: subshares of A grow from 17 to 52 KB, which is a whole stripe |
| A dealt B is spread over 6 shards, not all 24 | Its subshares grow from 48 (computed) to 141 KB |
| Timeouts that grow with the share's time on a link | Simulated, 40 workers on 5 MB/s with a slowed half: 360 fallbacks and 6.5 GB from the shards became none and 2.7 GB |

With both peer paths, default settings and a tenth of the workers killed, the thin uplink took 58 s in one run on busy cores, with 0.47 outbound and 1.13 inbound bytes for each product
byte. The release took 202 s without a kill, with 1.71 and 4.28.

## Decisions

- **A dealt transfer is a Transfer.** The plan was a sibling of `DistributorState`. But the sources, holders, encoders and the send window are all the same,
  and only the addressees of a tile differ. The fallback sets bits in the segment's direct transfer.
- **z lives for one call.** No tile is dealt twice in a dealing, so a dealer that misses one leaves. Reuse of z would need new code.
- **Only recorded holders deal.** Recording a dealer would spend the holder limit on a worker that needs no share.
- **m follows the dealers that the shard has.** A missing dealer costs a slice and no spare, so 10% liars are still located after 10% died.
- **Errors are located in the tile that failed**, from two random combinations of its columns. A liar in another tile costs one more location, of a few ms.
- **A recipient asks exactly m + T dealers**, and others only for those that refuse or are late. Honest fleets send no spare byte.
- **A dealer keeps its input packed**, and unpacks a tile at a time within the cache. That takes 3/4 of the memory, and no time on the event loop.

## What failed, and wrong guesses

- **Fixed timeouts.** 2 s for a dealer and 6 s for a recipient looked generous. But a slowed worker's link also carries 30 MB of subshares, so the slowed half
  left its dealings, and the fallback loaded the same links. It took three attempts: a tile's time was too short a unit, and so was three times the share's for the stragglers.
- **Reporting silent dealers.** A frozen shard lets the leases end, every dealer falls silent, and the whole fleet would report each other. Only wrong and
  unreachable dealers are reported now.
- **Asking the slowest tenth last.** In theory it takes 28% off the slowed dealers' load. Simulated, it gave between -13% and +15% of time, so it is not kept.
- **Where the workers' links are the limit, dealing loses.** Each link carries 1.2 shares each way, and m + T dealers include the slowed ones: 81 s healthy and 217 s
  with a slowed half, against 24 and 36 s directly. The planner has to choose the direct path there.
- **I assumed that dealings would be as large as the memory allows.** The scheduler cut segments by their direct bytes, so subshares were a sixth of that. Only a full-size simulation showed it.
- **The order of the shares cost more than any stage.** On the thin uplink no piece came for 15 to 20 s, because B waited for a free shard while 60 stripes of A overtook it.
- **A second wave costs a whole dealing.** A team of 82 that grew to 100 doubled the outbound bytes, from 0.47 to 0.94 of the product's.
- **Two privacy tests passed without their guards**, because a second guard hid each: the network drops an unlisted peer, and a refused holder leaves its transfer. Mutating each guard found that.

## Not built

- **One pull for many dealings.** A pull and its reply cost 0.22 ms, which matters at the thin uplink's 10 KB subshares: about 120 of its 500 worker CPU-seconds. But dealings are sealed five times a second there,
  and about once a second at full size, so a batch would have to wait for seconds. A recipient's memory allows 180 KB a reply, which would save 60% of the pulls. That is the next
  step if a message costs 0.8 ms, as it did on idle real machines.
- **Checking a tile without encoding it.** The shard could reveal common check vectors once the recipients have their subshares, which needs about 8 products in place of 270.
  It would save up to 5 trusted CPU-seconds a job, for another round trip, a second set of vectors for stragglers, and a harder proof.
- **Fewer spares once the liars are excluded.** m = 210 would send 2.3 GB. Spares that start at 10 and grow after a failure would send 2.1, but liars could then cause
  a fallback of whole dealings at will. The promise is about any tenth, at any time, so the spares stay.
- **A limit on fallbacks.** 30 recipients that always ask for the direct path add 1.2 GB to a job's 15.

## Review

A second model checked the proof against the code: short and padded slices, m = 1, public sides, two workers at one point, a dealer that is also a recipient, and the
fallback beside a dealing. It found no leak, and no way to make an honest recipient store a wrong tile. [The rank test](peer-network.md#the-rank-of-what-colluders-receive) agrees.

- **Forced dealings with m = 1.** On 300 cold local workers most dealers were overdue, and m fell from 210 to 1. Each dealer then got the whole sharing, again for every few late
  recipients: 3,472 MB and 55 s, against 42 MB for a later job of that shape. The scheduler now bounds what a forced dealing may cost. That run was not repeated.
- Three of 13 mutations passed dealing's tests: a constant MAC nonce, and either expiry test within a tile. Each has a test now.
- **A wrong guess:** a recipient that never reports keeps each dealing open until its timeout, which should starve the dealers' memory. In two simulated batches on 100 workers it cost no time.

## Rewritten tests

Each of these was wrong about the system, and its replacement asserts as much.

- The tests of a worker without a peer port, and of newcomers, expected shares on workers that the job did not need. Both now leave only 2T + 1 workers.
- The test of dealers that read nothing used dealings of one tile, which never wait for a dealer. It now uses two.

A second model compared them with their earlier versions. The newcomers' test no longer required a different point for each worker, and now does again. That of the portless worker has one
such worker instead of four, but also checks its messages. The first version of the third test was never committed; its dealings do have two tiles.
One more test changed with the memory rule: `test_honest_dealers_send_no_spare_subshare_*` now measures a dealer's real tiles instead of the shard's count, and allows one tile more.
