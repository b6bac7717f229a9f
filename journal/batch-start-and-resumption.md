# The start of a batch in parts, and a part that returns

## Problem

In [the second night](second-night.md) the first cohort was stored after 1.1 minutes, with every worker idle. A part whose machine vanished cost about ten more: its
`consumer` had no ledger, so its rerun left the old jobs on the cluster, uploaded two cohorts again, and had them shared again.

CPU times are from four cores of a busy machine. Link figures are computed, not measured.

## A consumer that resumes

| option | outcome |
|---|---|
| The script passes fewer `pairs` | Rejected. The pairs are part of the batch's identity, so the other parts' reports become outdated. The old jobs stay, and pin their cohorts. |
| Skip what the cluster lists as succeeded | Rejected. A consumer that sums in memory would silently lose those products. |
| Derive the ledger's ID from the batch and the part | Rejected. The cluster could no longer refuse a second live run of a part. |
| **The caller passes `completed_pairs`, and the run takes the ledger ID of the part's ended run** | The code that resumes a batch with files then adopts the jobs and the models. |

A rehearsal had three coordinators, three parts and 72 jobs. One part was killed with the leader, and returned after 30 s. Every product was exact, and the part reused its models.

**It also showed a fault that I had not expected.** The part's oldest cohort ran last, after two later ones, so the window drained. A turn was charged when its first job started.
The new leader starts no job of an absent consumer for 15 s, and the other parts had charged the later turns by then. A consumer's turn now ranks no later than its own later turns.

On three real coordinators, a part that returned after 36 s then read nothing for 55 s. Three of its jobs had started as stored ones 15 s after the failover. They took the links
for their copies, and could not be read before their last blocks. An absent consumer's jobs now wait up to 180 s while another consumer has jobs.
In the same run, an upload of 1.5 GB took 100 s beside the repair and those copies, against 23 and 29 s without them, and the window drained. A window of four cohorts is the remedy at hand.

The second night suggested that a returning part should compute the current cohort first. I did not build it: its old jobs pin their cohorts' disk space and shares, so finishing them first frees both.

## Hashing

A shared cohort is named by its content, so each part hashed all inputs before its first upload, and each cohort again before it submitted. For the night's generated inputs that was
1.8 CPU-seconds for each GB, on 2 x 86 GB in each of six parts. Objects in S3 were already named by their version, and an object in memory can now state one, as `privmm_version`.
**A night from local files still pays for both passes**, at about 0.2 s for each GB that the page cache holds.

## The first cohort

| option | GB on the busiest link before the first job | |
|---|---|---|
| Before: one part spreads it, while two others upload the next cohorts | about 16 | |
| The next cohorts wait | about 13 | The other links are idle. |
| Also through the part's own coordinator | about 10 | That disk gets 8 GB of its 22. |
| **Every part sends a sixth through its own coordinator** | 4.8 | Built, in `joint_upload.py`. |
| Jobs start on the rows that are stored | | Not built. The primes depend on statistics of the whole matrix. |

All figures include the models and both copies. Every part reads the whole cohort, and sends every sixth block. Skipping rows would need a second read path for each format, so the joint upload is only for
arrays and `.npy` files, and only for the first cohort, during which the parts have nothing else to do. That read is now the limit of the start: 1.5 s for each GB with the benchmark's
old generator, and 0.8 s without its overlapping blocks.

Later cohorts are still spread by one part. Its own coordinator would save 6.7 GB of traffic for each cohort, or 2% of the night's, but would hold half of all copies and serve half of all reads.
A part's models do go there, since all parts have as many.

## Unpacking a product

CPU-seconds for the 8e8 six-byte integers of one job, in a loop over 60 frames:

| method | seconds |
|---|---|
| One shift of the unaligned words | 2.5 |
| The same in blocks of 512 KiB | 2.2 |
| **A copy and then a shift in place, in such blocks** | 1.0 |

I had guessed that memory was the limit. It was NumPy's buffered loop for unaligned operands. The checksum takes 0.9 s more. Blocks that small would also save a consumer about 1.2 s of cache misses,
but would need the unpacking to move to its thread. That is not built.

## Review

A second model found a wrong product. A declared version entered the key without the input's name, so small models that all stated "1" gave equal packs, and a resumed batch
with one model replaced adopted the old pack. The name is now part of the key. The night's versions were all distinct.

## Polls

In the third night, etcd and the coordinators' main processes took 7% of the trusted CPU time. On three local coordinators with one consumer, etcd got 25 reads a second, against 2.6 when idle.
Each poll checks revocations with a read of a majority, and one without news makes the leader read again. The long poll's wait and the period now grow with the size of the blocks, up to 2 s and 0.2 s.
At one block a second that is about 2 such reads a second for each part, in place of 5.5. This is computed: local blocks are too small to change anything.
Checking revocations less often would save more, and would let a revoked client learn of further blocks. The night's profile also had TLS handshakes, and the local run opened no connection in its steady state.
