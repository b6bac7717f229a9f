# AES and GHASH inside a shard's kernels

## Problem

In [the third night](third-night.md) a steady job cost the shards 50 core-seconds. Pads were 31% of that, and the MACs were 30% of a shard that deals.
Both stages alternated between a kernel and OpenSSL, through buffers of 0.7 to 2 MB. An EPYC core has 1 MB of L2 cache for two threads, and each return from a kernel needs the interpreter lock.

Models wrote and ran all of this, on four virtual cores of an Intel Xeon with AVX-512, beside other work. Figures are CPU-seconds for one full-size job at K, P, L = 30, 1, 2, with 270 workers and m = 213.

## Rooflines

The micro-kernel's time for 32 results was 12.3 ns at a depth of 32, 17.8 at 60 and 55 at 243. That is 1.6e11 multiply-adds a second, and 6 ns for reducing and packing.

| stage | volume | floor | before | after |
|---|---|---|---|---|
| pads | 5.7e11 multiply-adds, and 15 GB of AES-256 at one instruction a cycle | 3.6 + 1.3 | 9.5 | 6.7 |
| MACs | 3.5e11, and 12 GB of GHASH | 2.2 + 0.3 | 5.6 | 3.4 |
| z and the dealers' inputs | 4.2e11 | 2.6 | 3.5 | |
| CRT | 80 instructions for 16 entries | 0.8 | 1.5 | |
| end-to-end check | 20 instructions for 8 entries | 0.4 | 1.0 | |
| Freivalds' test of the blocks; the frames' checksums | one read of 4.8 GB each | 0.5 each | 0.5 each | |

## What each change gains by itself

Three alternated runs of the stage, each the median of 5 or 15 calls.

| change | before | after | compiled for AVX2, one run |
|---|---|---|---|
| **The interpolation generates its own pads.** AES runs in registers, and the samples go straight into two panels of 64 columns. No packed pad is written, and 2.3 million calls of OpenSSL are gone. | 11.9, 9.5, 9.5 | 7.4, 6.7, 6.7 | 16.6 to 15.0 |
| The same, with five direct pieces in the cell | 10.0, 9.6, 9.7 | 6.6, 6.6, 6.6 | |
| **The encoding hashes its own rows.** It takes 256 columns for all recipients, so the coefficients are packed once and not nine times, and no tile is written. | 5.6, 5.6, 5.7 | 3.4, 3.4, 3.5 | 9.3 to 7.6 |
| The same, in the whole distributor (`benchmarks/dealing_shard.py`) | 13.9, 14.3, 16.7 | 11.6, 12.2, 13.2 | |

No byte on the wire changed. Compiling all kernels takes 20.7 s in place of 17.8.

## On the night's processors

A profile of real shards, from before these changes, gave `sample_residues` 7% of a shard that deals: 3.4 times its AES. Zen 4 runs `vpcompressw` to memory in microcode, and the test machines mix it with Zen 5.
The kernels now compress in a register and store a whole vector. **That gain is not measured**, since no Zen 4 was at hand afterwards. On Zen 5 and Intel it changes nothing.
The same profile gave `add_pad` 2.9% of a worker, and the workers were the limit.

These are from a Zen 5 VM of four cores. Four processes ran at once, each alternating the variants call by call. A cell has the range of their medians of 21 calls, or 11 in the last row. All variants gave the same bytes.

| stage | at the start | AES and GHASH in the kernels | and Winograd's inner product |
|---|---|---|---|
| pads | 7.7-8.7 | 5.1-5.5 | 4.5-5.1 |
| MACs of A | 2.6-3.0 | 1.7-1.8 | 1.4-1.6 |
| MACs of B | 2.3-2.4 | 1.3-1.4 | 1.2-1.3 |
| z and the dealers' inputs of A | 1.8-1.9 | 1.8-1.9 | 1.6-1.7 |
| the same of B | 1.05-1.13 | 1.03-1.14 | 0.86-1.00 |
| fleet: the GEMM that rebuilds A's tiles | 5.4-5.9 | 5.5-5.9 | 4.7-5.8 |

| stage | a product with one row | **added in the pass that samples** |
|---|---|---|
| fleet: `add_pad` | 12.7-14.7 | 3.5-4.7 |
| the same on Intel, three alternated runs | 12.6, 11.4, 10.6 | 3.3, 3.3, 3.3 |

**Winograd's inner product** is [the task kernel's](kernel-night.md), with its corrections as the initial sums, so that it serves a depth of 32. I expected a quarter from its count of multiplications, and it gave a tenth.
On Intel it costs a fifth, so it follows `TUNING`. [An earlier entry](collecting.md#stages) had put the addition kernel at 0.6% of the fleet's time. By that profile it saves about 2%.

## Why cryptography of our own is acceptable here

[An earlier entry](result-path.md#wrong-guesses-and-what-was-left) rejected AES in the kernel, because it needs a second implementation. That second implementation is what makes it safe.
Authors still draw their pads with OpenSSL, and recipients still compute their MACs with it. The shard only predicts those values, so a wrong prediction fails a check, and weakens no pad or MAC.
It could still have an honest collector blamed. So the tests compare both kernels with the library, in registers of 128, 256 and 512 bits.

A CPU without x86's AES instructions computes whole pads and tiles in memory, with the library. That is slower than before on ARM64, by an amount that nobody has measured.
The first version would not have compiled there at all: ARM64 names a feature `aes` too. I found that by reading, and a test now compiles every kernel with ARM64's features. They did not run under `qemu-aarch64` again.

## Wrong guesses, and what was left

- **The MACs' blocking would matter.** Ranges of 128, 256 and 512 columns, with groups of 6 or 18 rows, were within 5% of each other.
- **The CRT would be limited by memory.** It takes 1.2 s within the cache and 1.55 from memory, and 1.65 block by block. The end-to-end check is no faster within the cache.
  By a count of instructions, Garner's form and floating-point limbs would save 0.5 s each. Neither was built.
- **Larger tiles.** With twice and four times `tile_size`, the distributor took 3.9 and 3.7 CPU-seconds a GB of A in place of 4.2, and 4.2 and 3.8 of B in place of 4.7, in two runs. Twice would need about 280 MB more in a shard,
  whose peak was 2.5 of 2.7 GiB, for about 2% of a machine that deals. It was left.
- **Fewer pads.** A piece without a pad is one more colluder, and costs two points of R. Pads that cancel need T key streams from each author, and a set of authors that is known in advance.
- **Cheaper MACs from keys that are polynomials in the point.** They need T + 1 projections in place of 270 evaluations, for each 12 bits of strength. Nine repetitions make 279.
- **Points in pairs around a centre** halve an evaluation, but the change of basis costs the dealers' inputs all of that, and the MACs over half.
- **Seeds in place of the dealers' inputs.** 30 of B's 32 coefficients are masks, and so are 30 of A's 60. If m + T dealers drew their part of them from seeds, only the spare dealers would need it as bytes.
  By calculation a B would take a sixth of its bytes and an A half, which is about 5 minutes of the night: the largest item that is left. It was not built, because the design promises that no worker gets a seed,
  and that dealing is perfectly secret given uniform masks. It would also fix m and the dealers for a sharing's life, and make a direct share cost an interpolation.
