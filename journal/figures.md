# The fleet scheduler against the first release

The targets were 2.5x less trusted CPU for a small batch, 1.4x the jobs per hour on the default night with 30 liars, and a
p50 under 100 ms for a tiny job beside large ones. An idle 32-core AMD EPYC VM with AVX2 ran the two commits alternately, with no
warm-up. [The performance page](../docs/performance.md) has the commands.

## At 11e1131

| each run | 02ca25c | 11e1131 |
|---|---|---|
| 12 jobs of 30,000 x 2,000 x 4,000: trusted CPU-s a job | 48.8, 39.0, 33.9 | 33.3, failed, 33.9 |
| elapsed, s | 80.1, 74.7, 65.2 | 85.5, failed, 85.6 |
| shares a job, GB | 4.27 | 5.39, failed, 5.42 |
| the client's CPU-s in all | 38.9, 27.9, 27.3 | 34.3, failed, 33.5 |
| tiny job, idle: p50 ms | 79, 70, 79 | 69, 78, 75 |
| tiny job, beside large jobs: p50 ms | 147, 140, 151 | 164, 180, 172 |
| the same: p99 ms | 333, 362, 389 | 678, 669, 622 |

The failed run had no injected fault: all three coordinators answered that none leads, for the client's 30 s of retries. Its logs
were not kept. The release became cheaper with each run, so its median overstates the gain.

## At 083eef1

| each run | 02ca25c | 083eef1 |
|---|---|---|
| the 12 jobs: trusted CPU-s a job | 50.8 | 29.8, 32.6 |
| elapsed, s | 81.0 | 94.9, 94.4 |
| the whole machine's CPU-s | 2,568 | 1,624, 1,640 |
| epochs | | 4, 2 |
| the default night with 30 liars | 126.4 s, 1.79 trusted CPU-s a job | failed after 162 of 400 jobs |

All three coordinators registered again in both batches, and none deposed a leader, so the longer silence limit does not
explain or fix this. The night has one coordinator on SQLite, and its client's reads timed out for 30 s. Over half of the CPU
time was idle in these runs. The p99 latency from submission was 49 and 52 s, so about 45 s of each batch lie outside its jobs.
An untested guess is that the metadata store's fsync waits while 300 workers delete a cohort's share files on the same disk.
The release's benchmark deleted its inputs after the timed part, and `run_batch` deletes them within it.

## Figures of the first release that were not repeated

The other figures of that design are in [full-size.md](full-size.md), [night.md](night.md), [latency.md](latency.md),
[shapes.md](shapes.md) and [peers.md](peers.md).

| | 02ca25c |
|---|---|
| A public B on 30 workers (`benchmarks.variants`) | 38% less traffic, 21% to 34% less trusted CPU |
| `entropy_device` | 82% more disk; 5 ns a mask residue, against 1 |
| The coordinators' cost of an entry | 150 ns in a cached job's product, 300 ns in a new A, 2,000 ns in a new B |
| The inner dimension above which a cached job cost less than BLAS | about 8,000 |
| The projected night's traffic with workers, a job | 29.4 GB |
| A coordinator lost power during three full-size jobs | all were exact |
