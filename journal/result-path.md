# The shard's CPU time for a collected cell

## Problem

On real machines a full-size job cost the shards 32 core-seconds without any sharing, of a budget of 140 for the trusted machines. Models ran everything here,
on a shared machine with a load of 20 to 70, whose cores are hyperthreads with one L3 cache. Equal runs differ by up to 1.9x. The night's machines are alike.

A real shard, with 190 workers, T = 30, K, P, L = 30, 1, 2 and cached shares, after the first three changes below: 37 CPU-s for 8e8 entries, at a load of 60.

| stage | of the samples | roofline on an idle core, CPU-s |
|---|---|---|
| interpolate and subtract 14.4 GB of pads | 28% | 2.9, for 515 G multiply-adds |
| generate and resample them | 27% | 1.7, for AES-GCM at 8.3 GB/s |
| receive and decrypt 4.8 GB | 16% | about 1.5 |
| CRT | 9% | 0.5, for one read and one write of memory |
| both checks and the checksum | 10% | 1.0, for three reads |
| copy to the local client | 3% | 0.5 |
| the event loop, and the rest | 7% | |

## Changes

CPU-seconds for a full-size job, each alone, as the minimum of seven runs unless a median is named.

| change | before | after |
|---|---|---|
| Pad ranges of 8,192 residues, not 32,768: generation and resampling | 4.9 to 6.0 | 2.0 to 3.1 |
| The same: interpolation | 6.9 | 5.2 |
| Ranges of 4,096, at a load of 57 (medians): both stages | 14.4 | 11.8 |
| The kernel reads the result frames, which are no longer concatenated first | 1.2 for the copy | |
| Resampling by `vpexpandw`, without a branch, for primes 4079 and 4073, with 0.45 of calls | 2.0 to 2.3 | 1.0 |
| The end-to-end check in blocks of 32 KB, not 256 KB | 1.15 | 0.85 |
| A shard caches the projections of all 40 models, not 9 (by calculation) | 255 MB between shards | none after the first cohort |
| Collectors gather hashes for 0.25 s until they hold 7/8 of R parts (simulated) | 4,700 messages | 1,600 |

The first four and the resampling together, in three alternated runs at a load of 70: 14.0, 14.9 and 19.9 before, and 11.2, 14.9 and 7.8 after.
Adding a pad to a part fell from 21 to 27 worker CPU-s to between 13 and 19.

## Wrong guesses, and what was left

- **"The ranges of all pads fit the L3 cache."** They had 10.7 MB, and 31 other cores share that cache. The earlier trial of 8,192 lost because it kept 1,024 spares for each range.
  Ranges of 2,048 and 1,024 fit L2, but the calls to OpenSSL then cost more than they save (12.8 and 15.2 against 11.8).
- **CRT by bands of rows**, for fewer streams: 2.2 against 1.8. In the cache it takes 1.1, so fusing it with the subtraction would save under 1 s, and move decoding ahead of the first check.
- **More open cells.** A collected cell reserves memory for R pieces and uses two fifths of it. Reserving that gave 4.14 simulated seconds a job against 4.28, but collectors
  ran out of memory and 8% of the cells went direct. A shard of 3 GiB holds enough.
- **AES in the kernel**, which would skip GHASH and 2.3 million calls, was estimated at 2 s. It needs a second implementation for CPUs without VAES, and was not built.
- **Fewer multiply-adds.** A systematic or banded form of the matrix moves them into a second product of the same total size.

The next items are the three small messages for each piece (about 3 s, and their packets), and the interpolation, where Winograd's inner product might save a tenth.
