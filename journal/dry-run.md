# The dry run's time and trusted CPU

## The problem

The first estimate was the planner's time, plus 0.5 s and the transfers at 400 MB/s ([batches.md](batches.md#the-dry-run)). It was
22% to 48% short on batches of a few seconds, and 2 to 6 times short in trusted CPU. It also described inputs above 16 bits by their
stored width, where the cluster plans with 8 bytes, so it could plan another job than the cluster. Both now call `create_factor`.

## The measurements

65 batches on an idle 32-core AMD EPYC machine, each timed by phase and by process. The fleets were 10, 30 and 100 workers, 30
throttled to 2e9 multiply-adds a second, and 12 on 8 cores. The batches had 1 to 200 jobs, from 100 x 100 x 100 to 10,000 x 10,000 x 4,000
and 100,000 x 2,000 x 100, as int16, float64 and Parquet. They took 0.2 to 16 s. Each constant of a second cost model, since removed, came from a
least-squares fit of the relative error, except those of text outputs and consumers, which are guesses.

| Fitted | Terms | RMS error |
|---|---|---|
| Trusted CPU | 0.12 s, 4.5 ms a job, 1.15 ms a task, 18 ns an input byte, and 1.35 times the planner's figure | 16% |
| Workers' CPU | 1.6 ms a task, 3.6 ns a share byte, 2 ns a piece byte, 15 ps a multiply-add | 22% |
| Upload of integers | 0.14 s, 5 ms a matrix, 1.6 ns a byte with its reading | 13% |
| Check of the rounding | 8.7 ns an entry | 14% |

The planner's CPU figure lacked mainly a cost for each input byte, and its cost of a task is a sixth of the real one.

| Model of the time after submission | RMS error | Beyond 30%, of 65 |
|---|---|---|
| The sum of four stages: fleet, shards, cores, client | 23% | |
| Their 3-norm | 21% | 9 |
| And a serial start, in proportion to all input bytes | 18% | 7 |
| **A serial start for one cohort's bytes, and no more busy shards than the cohorts have cells** | 17% | 7 |

The guess was that workers on shared cores were the missing part. That holds on 3 cores, where the sum of all CPU over the cores
explains the time. On 32 it is the start: nothing is computed until the first shares are out. Norms of 1.5 and 2 fit as well as 3, but
need a factor below 1 on the fleet's time, which would be wrong for a long batch.

The time to read an input came from its first block. For Parquet that block pays for a whole row group, which gave 3.5 s for an
upload of 1.9 s. The rate now comes from later blocks. Express jobs sent 1.7 to 2.7 times the estimated share bytes, because their
tasks go to any idle worker.

## The result

On seven other batches, in six runs with no refitting, 39 of 42 times and all bytes were within 30%; the last section has the ranges. One
miss was the first batch on a new virtual machine (-45%; then -8% and -10%). Two were on 100 workers (-37%). On three pinned cores of a busy
machine with 10 workers, the estimate was 8% low to 59% high.

Not solved: a worker reports the rate of its last few tasks. After products with one column it reported 1e9 multiply-adds a second in place
of 3e10, and the planner's time for the next batch was 5.7 s against a real 2.0 s. That batch entered the fit with the time at the usual rate.

## A range from the planner's model

The fitted model had 20 constants of one machine type, knew nothing of coordinators' links, and had to be refitted after each change to the
data path. It is removed. The dry run now adds up the planner's healthy and degraded times, which use the probed rates, and times only the
reading itself.

The first range had no margin. On a busy machine with 12 workers, the real time was 2.4 and 1.3 times its upper end for two batches, and
0.8 of its lower end for another, because the workers' reported speed ranged from 2.4e10 to 1.4e11 with the previous batch's shapes. So each
end has a margin of 2. With it, 2 of 7 batches still exceeded the range on that machine, by 1.4 and 1.5 times. On an idle machine all 24 were
inside (see below), the closest at 4.1 s of 4.2.

The price is precision on short local batches: the fitted model was within 30% there, and the range spans 6 to 140 times. The trusted CPU is
a lower bound again. Jobs' latencies are summed in the upper end although they overlap, which is most of its width for many tiny jobs.

## The ranges on three fleets

`python -m benchmarks.dry_run` ran eight batches of 0.5 to 6 s on each of three local fleets, on a 32-core AMD EPYC machine: 30 workers, 30 throttled
ones, and 100. All 24 times were in their ranges, whose ends differed 6 to 140 times, most for the shortest batches. The bytes were
within 8%, and the real trusted CPU was 1.7 to 10 times the bound. Long batches have not been compared.
