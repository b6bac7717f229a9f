# The trusted side's arithmetic

## Problem

A shard unpacked each piece into a stripe-sized int16 array, read it again to check it, and again to decode it. It then
wrote an int64 product to new pages, and read that twice more, to check it and to narrow it. Most of the time was memory
traffic and page faults.

## Result

CPU-seconds for one full-size job, from `benchmarks/stages.py` on 32 busy Zen 3 (AVX2) virtual cores. Each cell is the
range of three alternated runs. The first release ran with `--unfused`.

| stage | the release | now | roofline | what changed |
|---|---|---|---|---|
| masks, projections | 2.7-2.9 | 2.4-2.9 | | reused buffers only; AES is 40% of masking |
| encode A and B | 20.1-21.7 | 12.6-13.5 | 9.5 | the 6 x 16 tile, and reused buffers |
| expected values | 0.9-1.0 | 0.9-1.0 | | one GEMM for 512 points, in place of NumPy calls for each piece |
| check pieces | 19.2-23.8 | 4.4-4.7 | one read of 15 GB | unpack 4,096 residues at a time, and store nothing |
| decode, check, narrow | 34.4-35.8 | 22.7-22.9 | 12.7 | the tile, and one pass from pieces to chunk payloads |
| total | 78.5-85.1 | 43.0-44.9 | | |

The rooflines are 407 and 545 GMAC at the plain kernel's 43 GMAC/s. The tile and the buffers were not timed apart. On a
shared Zen 5, where the tile did not change, two pairs of runs on four cores gave 17.9 to 12.6 and 22.8 to 17.8 in total:
4.1-4.2 to 1.5-1.9 for checking pieces, 8.9-10.8 to 6.1-8.7 for decoding, and no clear change in encoding.

Smaller changes, as shares of the decoding stage's profile on Zen 5:

| change | before | after | kept |
|---|---|---|---|
| no fixed-distance prefetch in each of the R pieces, only the next range | unpacking 15% | 7% | yes |
| narrow and widen 6-byte items in whole vectors | 8% | 7% | yes |
| CRT with 32-bit multiplications and a float32 quotient (after the table above) | 11% with AVX2, 8% with AVX-512 | 8%, 8% | yes |
| inlining the micro-kernel into its callers | | 3% of the total, within noise | no |

## Decisions

- **The end-to-end check stays a separate pass, over the final bytes.** Fusing it would save an estimated 0.3 s a job.
  Apart, it also covers the scattering of blocks and the narrowing, so a value that does not fit its item size fails.
- **Encoding and decoding use the plain kernel.** Their right operand is used for only 54 or 300 rows, at a depth of 32
  to 170, where the task kernel's measurements leave little to gain. This was not tried. The multiplication loop is
  47-63% of each stage, and what remains is spread over unpacking, reduction, CRT, packing and the check.

## The stages of one job of the night

`python benchmarks/stages.py` gives the trusted side's arithmetic for one 200,000 x 20,000 x 4,000 job at K, P, L = 43, 1, 2, whose A
is used 40 times and whose B 10 times. These are CPU-seconds in one run on a 32-core Zen 3, with every core busy.

| stage | CPU-seconds |
|---|---|
| masks and check projections | 3 |
| encode shares for 300 workers | 11 |
| check pieces, with their expected values | 5 |
| decode, check end to end, and write chunk payloads | 25 |
