# Fewer multiplications in a worker's task

## Problem

With lean coordinators, the fleet's arithmetic limits the night. A task is 4 primes x 100-310 rows x 20,000 x 2,000 or
4,000. The target was 1.2x the first release (02ca25c), with AVX-512 VNNI and with AVX2, on all cores.
**AVX2 meets it, at 1.3-1.5x. VNNI does not: 1.0-1.2x on average, and 1.2-1.3x in the fastest calls.** `kernel-night.md` has later measurements.

Two virtual machines were used. The Zen 3 (AVX2) ran nothing else, and its figures are from three alternated runs on 32
cores. The Zen 5 was shared with other jobs, so its figures are thread CPU time, with all variants alternated call by
call in 8 to 32 processes. Its ratios move by 5% or more between runs. Rates are GMAC/s for each virtual core.

## Rooflines

Register-only loops on one Zen 5 core at 2.9 GHz:

| loop | limit | measured | the release's kernel, fastest calls |
|---|---|---|---|
| `vpdpwssd` | 2 a cycle: 186 | 186 | 160-180 (the clock varies) |
| AVX2 `vpmaddwd` and `vpaddd` | 4 a cycle: 93 | 79 | 62-73 |
| `vpdpwssd`, half of them with two `vpaddw` | 4 a cycle: 278 | 276 | |

So the plain kernels were within 15% of their limits on that CPU, and only fewer multiplications could help. With the
core's other hardware thread busy, the release averages 100-120 with VNNI and 40 with AVX2. Dispatch slots and the L2
cache are then shared, and probably set the limit instead of the multipliers.

## Design

- **Strassen modulo 2^32, inside one block of depth 512.** The block's true sum fits int32, so operands and partial
  products need no reduction, and may wrap. Winograd's inner product is exact for the same reason.
- **B's sums are built for every task.** Storing two levels would take 3.06x the memory: 2 GB for the 4,000-column
  share, which does not fit a 4 GiB worker. That variant was not built. The layout on disk did not change.
- **Threads split the inner dimension**, from one queue. Splitting columns finely enough to balance uneven cores would
  have repeated the preparation of A 16 times, about 20% of the work on paper.

## AVX2, each change alone

Zen 3, 308 x 20,000 x 2,000, from `benchmarks/alternatives/task_kernels.py`. The host got faster from run to run.

| variant | three runs | over the release | kept |
|---|---|---|---|
| the release: a 2 x 32 tile | 29.5, 33.7, 38.7 | | |
| a 6 x 16 tile | 37.7, 44.4, 46.6 | 1.20-1.32 | yes, for every product |
| and one level (a prototype, at 288 rows) | | 1.42-1.45 | no |
| and two levels | 46.0, 58.2, 58.4 | 1.51-1.73 | yes |
| two levels, a 4 x 16 tile | 44.9, 57.7, 54.2 | 1.40-1.71 | no |
| the same, with Winograd on 2 of 4 rows | 43.0, 55.6, 54.4 | 1.41-1.65 | no |
| three levels | 42.8, 49.9, 48.5 | 1.25-1.48 | no |

The old tile read 32 bytes a cycle from L2, which is all that Zen 3 has. On Zen 5 compiled for AVX2, the tile alone
gave only 1.01-1.12, and two levels 1.15-1.2 at 104-154 rows and 1.26-1.43 at 308.

`benchmarks/tasks.py` on Zen 3, with loading, unpacking and packing, which together take 1-2%:

| task | the release | now | 8 threads |
|---|---|---|---|
| 24 x 20,000 x 2,000 | 29.6, 34.9, 34.0 | 28.8, 34.3, 35.7 | |
| 104 x 20,000 x 2,000 | 34.0, 34.3, 32.1 | 42.4, 45.4, 45.4 | |
| 154 x 20,000 x 2,000 | 32.3, 32.7, 32.3 | 44.7, 46.2, 45.5 | 42.9, 41.2, 45.6 |
| 308 x 20,000 x 2,000 | 32.9, 32.2, 33.4 | 48.7, 50.4, 49.9 | 45.5, 43.6, 50.2 |
| 154 x 20,000 x 4,000 | 32.9, 33.1, 32.0 | 45.7, 48.3, 49.0 | |
| 185 x 2,000 x 200 | 28.5, 30.3, 30.7 | 39.3, 38.8, 40.8 | |
| 120 x 20,000 x 100 | 22.1, 26.7, 27.7 | 31.0, 36.1, 36.8 | |

Eight threads give 87-101% of eight processes. These runs came before the inner loop got its own function. Three more
after that, on a slower host, gave 1.27-1.42x the release at 154 rows and 1.44-1.58x at 308.

In one run of three, two of the two-level prototypes ran at 0.93x on all cores. Those processes were forked from one
parent and shared its addresses. The cause was not found, and the final kernel did not show it in nine runs.

## VNNI, each change alone

Zen 5, prototypes, as multiples of the release. A tile is rows x columns.

| variant | 144-154 rows | 240-308 rows | kept |
|---|---|---|---|
| plain, with the sum stored by column tile | 0.98-1.09 | 1.01-1.08 | yes |
| Winograd on 3 of 5 rows, 5 x 64 | 1.07-1.17 | 1.07-1.17 | on AMD |
| Winograd on 8 of 12 rows, 12 x 32; or on 2 of 4, 4 x 64 | 0.98-1.04 | 1.02-1.07 | no |
| Winograd's loop unrolled twice | 0.83 | 0.88 | no |
| one level | 0.96-1.07 | 1.08-1.11 | on other CPUs, from 192 rows |
| one level, with B's sums formed in registers | 1.03-1.07 | 1.06-1.07 | no |
| one level and Winograd | 0.97-1.10 | 1.05-1.18 | no |
| two levels, without and with prefetching the sum | 0.87-0.93; 0.97-1.03 | 0.89-0.97; 1.05-1.09 | no |
| an int32 sum, folded by one `vpdpwssd` in place of a reduction (timing only) | 0.97 | 1.02 | no |

Two levels reach 1.37 with B's sums and the recombination left out. Each of those costs about 13%, nearly twice what its
instruction count predicts. The working set of 1.5 MB does not fit a shared 1 MB L2, which is the likely reason.

The final kernel, in four runs with a load average near 30: 1.00-1.03 at 104 rows, 0.99-1.05 at 154, 1.04-1.09 at 308,
and 0.97-0.98 at 185 x 2,000 x 200. Its fastest calls were 1.17-1.27x the release's fastest. Winograd's form saves
multiplier cycles but issues more instructions, so it gains most on a core that is not shared. It is kept for that.
Intel CPUs have two 512-bit pipes, so it cannot help them; their choice of one level is a guess from the table above.

## Wrong guesses and failures

- That Strassen would be the answer for VNNI, and the tile a detail for AVX2. Both were the other way round.
- That a loop free of spills stays so. After a change to the surrounding code, Winograd's loop spilled four sums and
  fell to 0.86-0.92x. Scheduling barriers and two spare registers did not help. LLVM was keeping hoisted constants in
  registers across the loop, and a function of its own fixed it. Read the assembly after changing `strassen.py`.
- One Python call for each block cost small tasks about 10%, so a single thread now runs all blocks in one call.
- The price of all this is compile time: 33 s for all kernels, against 20 s, on the same busy machine.
