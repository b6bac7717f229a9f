# A shard's CPU time for dealing

## Problem

While the 40 models are dealt, the coordinators' cores are the limit, and the workers wait. Dealing cost a shard 6 core-seconds a GB on real machines.
Models wrote and ran all of this, on three virtual cores of a Zen 5 with a load of 30 to 80. Equal runs differ by up to 30%. No change was timed alone on real machines.

Figures are CPU-seconds for one job of the night: the code (36, 1, 2), 270 workers, m = 213, and 2.37 GB to the dealers.

## Rooflines

The micro-kernel adds 2.3e11 multiply-adds a second of depth here, and reducing, packing and hashing cost another 3.7 ns for 32 results.

| stage | volume | floor | before | now |
|---|---|---|---|---|
| the MACs of 270 shares | 3.4e11 multiply-adds | 1.5 + 0.85 | 2.3 to 2.7 | the same |
| z and the dealers' inputs | 3.8e11, now 2.1e11 | 1.7, now 0.9, + 0.3 | 2.25 | 1.6 |
| masks and residues | 1.3 GB of AES | 0.2 | 0.58 | 0.49 |
| projections | one read of the coefficients | 0.1 | 0.2 | the same |
| TLS | 2.37 GB | 0.3 | about 1 | the same |
| the kernel's sends, on loopback | | | 0.8 | 0.7 |
| **the whole distributor** (`benchmarks/dealing_shard.py`, four alternated runs at a higher load) | | | **11.7, 11.2, 10.7, 10.5** | **8.8, 8.9, 8.7, 8.3** |

The results' kernels were measured too: pads 4.3 to 5.7 against a floor of 3.8, CRT 0.8 to 1.2, the end-to-end check 0.6, Freivalds' test 0.3, checksums 0.2 and the copy for the client 0.35. None changed.

## What each change gains by itself

| change | before | after |
|---|---|---|
| **Mirrored points.** The dealing's polynomial is in powers of y - c, where c is the median dealer's point. Its even and odd sums at y give the inputs of both y and 2c - y. The kernel also reads the slices in place, which saves a buffer of 38 MB. One run, 270 of 300 points, medians of 9 calls | A 1.31, B 0.94 | A 0.96, B 0.64 |
| **A tile size for each side.** A model has 32 coefficients, but got the tile size of a cohort's 66. Its dealer tile is now 116 KB, not 58. The whole distributor for the models, three alternated runs | 4.0, 4.8, 4.1 | 3.4, 3.6, 3.5 |
| **Masks from GCM's key stream**, which is CTR's from block 2 on, and for which OpenSSL uses VAES. No mask changes. Medians of 21 alternated calls | A 0.31, B 0.27 | A 0.27, B 0.22 |
| **A random projection is evicted**, not the least recent. The night's 40 models take 426 MB, and a shard with four cohorts' projections has about 430 left. Fetches in ten cycles of 40 with room for 39, in a test | 400 | under 100 |

Whether the night ever passed that cache is not known. Each miss moves 10 MB between shards. [Small messages](read-coalescing.md) have their own entry.

[An earlier entry](shard-kernels.md) had rejected mirrored points, because a change of basis costs what they save. But the basis in y is ours to choose, so there is none. It changes what a recipient interpolates, and so the worker protocol.
z moved from the highest exponents to the lowest, since a dealer at c would otherwise get a slice unmasked. Points are allocated from 1 upward, so most have a partner. One without a partner costs what it did.

## What failed, and wrong guesses

- **Check values from the coefficients.** A linear check that is cheap for all recipients has a key that they share, and one colluding recipient gives it to the dealers.
  Keys that are polynomials in the point, or checks of F at t further points, hold against only T or t liars. Today's MACs hold against any number. A key that is revealed after the pulls holds too, and would save about 2 s, but needs rounds among the recipients.
- **Mirrored points for the MACs.** Their basis in x is that of stored sharings. With the change of basis they would gain 10 to 20% of that stage, by calculation. Not built.
- **Prefetches spread over the micro-kernel's calls.** I took the 1.05 s of the pads' stage without AES and products for stalls. In 21 alternated calls the MACs and the dealers' inputs did not change, and the pads went from 4.46 to 4.34. Not kept.
- **Pads in two halves of depth 100**, to fit the L1 cache: 5.6 to 6.0 against 5.2 to 5.4.
- **CRT in 16-bit limbs** with `vpdpwssd`, for under half the instructions by my count: 0.84 against 0.83. Not kept.
- **TLS slices of 16, 32 and 128 KiB** took 0.47, 0.44 and 0.60 s a GB against 0.46, and a kept output BIO 0.40. The bindings cannot share one BIO among connections.
- **Tiles of twice the size again.** A first series showed a gain of an eighth. A second had 7.1, 7.5, 7.8 and 5.8 against 6.0, 6.6, 7.3 and 7.6, and they need 90 MB more for each encoder. Not kept.
- **One encoder, so that dealings finish in turn.** The simulated night had 9 jobs after 160 s either way.
- **Half the spare dealers** would save 6% of the dealers' bytes. Ten workers that vanish at once would then leave four spares, and a fallback costs 8 GB a dealing. Not built.
- **The workers' arithmetic for their roles** is 0.25 CPU-seconds a job, beside over 4 of tasks: rebuilding 0.09, SHA-256 0.06, evaluating 0.04, and pads and interpolation 0.02 each. Their event loop costs more, mostly for messages.
