# The task kernel at the night's real shape

## Problem

The planner gives the night (27, 1, 2) and 23 stripes, on 300 workers and 24 shards of 3.25 GiB. So a task is 4 primes x
323 x 20,000 x 2,000. `kernel-strassen.md` left VNNI short of 1.2x the first release (02ca25c), and had not explained why.

**AVX2 is now 1.54-1.67x. VNNI still misses, at 1.14x on average: it reaches 1.2-1.3x only on an idle host.**

Unless a table says otherwise, variants were alternated call by call on every core in use, and timed in thread CPU time.
Rates are GMAC/s for each virtual core. The Zen 3 (AVX2, 32 cores) ran nothing else. The Zen 5 (VNNI, 4 of 32 virtual
cores) was shared, and had no performance counters, so its profiles are timer samples.

## The VNNI roofline depends on the other hardware thread

The innermost loop alone, written in C, with the real loop's operands in L2. Two cores, 1,000 samples each:

| loop | instructions for 1,280 multiply-adds | fastest 5% | mean | slowest 10% |
|---|---|---|---|---|
| plain, 6 x 64 | 57 | 198 | 174 | 132-151 |
| Winograd on 3 of 5 rows, 5 x 64 | 70 | 265 | 204-209 | 133-163 |
| that over plain | | 1.34 | 1.17-1.20 | 1.01-1.08 |
| Winograd on 2 of 5 rows | 66 | 246 | 205 | 138-171 |
| Winograd on 4 of 7 rows, 7 x 48 | 70 | 270 | 217 | 138-177 |
| Winograd on 6 of 12 rows, 12 x 32 | 73 | 252 | 204-207 | 128-170 |

Alone on its core, the plain loop is limited by two multipliers, and Winograd's form has a ceiling of 40 / 28 = 1.43. A busy
sibling thread takes half of the eight issue slots. Winograd's loop then needs 18 cycles where the plain one needs 20, a
ceiling of 1.11. That fits the slow samples, but it is an inference: the sibling cannot be seen from inside the VM.
The 7 x 48 tile is 4-6% better, but does not divide the 64-column panels that workers keep on disk.

The whole kernel, over the release, in ten runs: 1.08-1.27 on average. Within a run, the slowest third of the rounds gave
1.01-1.15, and the fastest third 1.11-1.31. Its profile: 86% innermost loop, 5% storing and reducing sums, 2.4% the last 16
columns, 1.7% copying A, 1.4% Winograd's corrections. Loading, unpacking and packing add under 1%.

## Strassen for VNNI, one term at a time

Only Strassen's algorithm removes instructions. The earlier attempt kept all of B's terms, 784 KiB for two levels. This
prototype built one term of B (16 or 32 KiB) in L1, multiplied all of A's rows by it, and added the result to int32 sums, in
a basis that needs 10 additions a level in place of 12. It was exact. It is not in `benchmarks/alternatives/`, because
it also replaces the blocking of `packed_gemm.py`, and won nowhere at this shape.

| variant | over the release | the kept kernel, in that run |
|---|---|---|
| two levels | 1.00 | 1.21 |
| the same, without building B's terms (timing only) | 1.14 | |
| the same, only the innermost loop (timing only) | 1.26 | |
| two levels and Winograd | 1.12-1.18 | 1.21-1.24 |
| one level and Winograd | 1.19-1.28 | 1.21-1.27 |
| the same, without building B's terms (timing only) | 1.33 | 1.21 |
| the same, only the innermost loop (timing only) | 1.44 | 1.21 |
| one level and Winograd, prefetching the next term's sources | 1.21 | 1.24 |
| the same, building the next term in slices between row tiles | 1.04-1.08 | 1.12 |
| one level and Winograd on two merged tasks, 646 rows | 1.26-1.27 | 1.21 |
| two levels and Winograd on 646 rows | 1.20 | 1.21 |

Building B's terms costs 2 to 4 cycles for each cache line that moves between L2 and L1, and 8-14% in all, where its
instruction count predicts 3%. I guessed that this was latency from L3, but no prefetch helped. With AVX2 on Zen 3, the
prototype gave 1.33-1.45, against 1.40-1.46.

**Merging queued tasks was not built.** The kept kernel is as fast at 323 rows as at 646 (1.21 in both). With the prototype
it would gain 4%, and double the time to a worker's first piece.

## Prefetches cost issue slots

With AVX2, the innermost loop has 24 vector operations, which take 6 cycles. With its loads, two prefetches and their
counters it had 39 instructions, and Zen 3 issues 6 a cycle. Six runs on Zen 3, over the release:

| variant | ratio | kept |
|---|---|---|
| before | 1.40-1.46 | |
| B prefetched before the loop | 1.44-1.51 | yes |
| no prefetch of A's terms, which are read in order | 1.48-1.51 | yes |
| both | 1.51-1.56 | yes |
| both prefetched before the loop | 1.41-1.46 | no |
| blocks of 1,024 or 512 columns, not 2,048 | 1.38-1.43; 1.34-1.39 | no |
| blocks of 168 rows, not 360 | 1.37-1.45 | no |
| Winograd on 2 of 4 rows | 1.38-1.43 | no |
| no Strassen | 1.13-1.18 | |

Two levels can give 1.306x the plain kernel, and now give 1.31-1.35x: the plain loop still prefetches. 89% of the samples are
in the innermost loop, 4% in recombining, and 2-4% in building B's terms.

On Zen 5:

- Prefetching before the loop fails when there are many lines: 0.58x at 24 rows, and 0.95x at 64 with Winograd's loop. So
  only the two-level kernel does it. With VNNI, dropping A's prefetch gained 1-2%.
- The plain AVX2 kernel prefetched the same lines in each of a panel's four column groups. Spreading them took 24 rows from
  0.96x to 1.09x, and 120 x 20,000 x 100 from 1.00x to 1.13x.
- Unrolling the loop made LLVM reassociate the sums and spill them: 0.41-0.51x with VNNI. `llvm.arithmetic.fence` on each
  sum removed most spills, and it was still 2-7% slower than no unrolling.

## Result

`benchmarks/tasks.py`, with loading, unpacking and packing, in whole runs that alternate. On Zen 3:

| task | the release | before | now | now, 8 threads |
|---|---|---|---|---|
| 323 x 20,000 x 2,000 | 32.6, 33.6, 35.1 | 52.4, 51.1, 53.7 | 53.9, 51.9, 58.6 | 46.8, 48.2, 52.5 |
| 104 x 20,000 x 2,000 | 30.8, 33.8, 36.5 | | 48.8, 45.5, 49.5 | |
| 24 x 20,000 x 2,000 | 34.3, 35.1, 35.0 | | 36.1, 35.3, 38.9 | |
| 185 x 2,000 x 200 | 31.2, 30.0, 31.6 | | 42.7, 41.2, 44.7 | |

That is a gain of 2-9% over the previous kernel, against 5-8% call by call. Eight threads give 87-93% of eight processes.

On Zen 5, at 323 rows, eight pairs of runs on a busier host averaged 150 and 157 (1.05x). Twenty later pairs averaged 194
and 227 (1.17x). Single pairs ranged from 0.77x to 1.43x, because the host changes within seconds.

The tests of `tests/field/`, except those of compilation, pass under `qemu-aarch64 -cpu neoverse-n1`, with Debian's arm64
Python and the aarch64 wheels. They take 8 minutes.

## The trusted side

The plain kernel no longer prefetches when it encodes or decodes, since its right operand is in L2 already. Three pairs of
runs of `benchmarks/stages.py --rows 323` on Zen 3 gave 41.2, 43.3 and 40.4 CPU-seconds a job before, and 40.5, 39.8 and 41.0
after: within the noise. Encoding takes 12.0-12.7 against a roofline of 9.5, and decoding 20.0-21.4 against 12.7. Shares of
each stage's samples on Zen 5:

| stage | compiled for | multiplying | reducing | packing and unpacking | CRT | narrowing, end-to-end check |
|---|---|---|---|---|---|---|
| encode A | VNNI; AVX2 | 58%; 81% | 8%; 9% | 15%; 5% | | |
| encode B | VNNI; AVX2 | 51%; 61% | 14%; 18% | 14%; 9% | | |
| decode | VNNI; AVX2 | 47%; 61% | 2%; 3% | 15%; 11% | 8%; 7% | 11%; 10% |

Nothing else was changed there. On paper, one Strassen level or Winograd's form saves under 1 s a job of the 55 that the
planner estimates, transport included.

## `result_bits=35`

`python -m benchmarks.result_bits` runs 2 x 8 jobs of 8,000 x 20,000 x 1,000 on 20 local workers, with and without the option.

| saving, in each of three runs | the idle Zen 3, 32 cores | the shared Zen 5, 4 cores |
|---|---|---|
| bytes of shares and pieces | 27%, 27%, 27% | 25%, 25%, 25% |
| workers' CPU time | 38%, 22%, 24% | 18%, 27%, 28% |
| elapsed time | 34%, 21%, 22% | 17%, 24%, 26% |

On Zen 5, shares and pieces each fell by a quarter. On Zen 3 the planner chose another code
for three primes, with 44% fewer bytes of shares and 50% more of pieces. Workers' CPU time fell by more than 20% in five of six
pairs; the 18% and the 38% were each the first pair on its machine. The full-size night was not run with the option. For it,
the planner estimates 25% less of both: 21.7 GB a job in place of 29.0.

## Mixed fleets

`benchmarks.simulation --cases mixed --workers 60 --behaviors random --repeats 2`, with every code (K, 1, 1) from K = 4 to 13.
Each entry is the healthy time in seconds, and the hostile fleet's ratio.

| workers with 8 cores | the planner's choice | the fastest with a ratio of at most 2.00 |
|---|---|---|
| 10% | K = 11: 8.27, 1.86 | K = 13: 7.96, 1.99 |
| 25% | K = 11: 6.47, 1.95 | K = 9: 6.18, 2.00 |
| 50% | (2, 2, 1): 3.26, 1.73 | K = 4: 3.25, 1.75 |
| 75% | K = 8: 1.68, 1.77 | K = 9: 1.60, 2.00 |

So the plan keeps the promise, and is within 5% of the fastest that does. The plans that gain 4-5% have no margin. At 50%, the
planner's choice moves 14% more bytes than (4, 1, 1), in the same time. No real cluster of mixed sizes was run.
