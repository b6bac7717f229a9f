# Stalls and growth under the fleet scheduler

## Problem

The first release stalled, or grew without bound, under sixteen conditions that its tests never met. The fleet
scheduler was written to remove them, and none had been tried on it. Each now has a test that asserts a count or a
condition, and `python -m benchmarks.stalls` times them through the public interface, so the same script runs on the release.

All times are single runs on one shared 32-core VM with a load average of 30 to 110, the two versions side by side. They
show a trend or a factor of several, and no more.

| condition | release | first fleet scheduler | now |
|---|---|---|---|
| Three 1000-cubed jobs a round, on workers that cache two Bs | 1.0 s, growing to 8.3 s by round 12 | 0.7 to 13.4 s, and hangs | 0.5 to 1.0 s |
| 20,000 jobs with a deadline of 30 s: jobs a second in each third | 192, 105, 68 | | 232, 249, 286 |
| The same: the latest deadline to fire | 14.2 s | | 3.5 s |
| The main process's CPU for about 1,200 and 4,900 blocks | 3.2 and 21.5 s | | 2.6 and 9.1 s |
| Twelve clients submit 10,000 jobs each; the limit is 20,000 | 120,000 accepted | | 20,000 |
| The refusal of a 5,000 x 5,000 grid | 13.5 s | | 0.01 s |
| The next tiny job after 10,000 cached matrices are deleted | 50 s | | 0.07 s |
| Peak memory of a 512 MiB shard for 30,000,000 x 2 x 3; idle is 190 MiB | 821 to 847 MiB | 720 to 767 MiB | 430 MiB |
| 9 of 15 workers paused, beside tiny jobs | 10.8 s | 8.5 s | 8.6 s |
| The longest pause in results with the leader's shard, scheduler or etcd frozen | | | 1.2, 2.6 and 1.1 s |

The paused fleet did not reproduce the release's failure, because this job is short. Its test asserts the condition: the
plan shrinks before any paused worker's connection times out.

## Cache misses

Reading the code suggested that this was solved: a verified piece halves a worker's count of lost shares. It was not,
for two separate reasons.

**The count took every lost share that an open cell needed.** Loading one share of B evicts dozens of small shares of A, so
the count passed 10 at once, and the worker got no share for up to 51 s.

| rule: a loss counts if | an honest worker is paused | round | bytes sent to a fleet with `refetch` workers, over an honest one |
|---|---|---|---|
| an open cell needs the share | often | 0.7 to 13.4 s | 1.00 to 1.01 |
| the same, but at most once in 50 ms | in 1 of 2 runs | 1.0 to 2.9 s | not measured |
| the worker had a task on it | never | 0.7 to 1.3 s | up to 1.21 |
| **it had a task on it, or was still receiving it** | never | 0.5 to 1.0 s | 1.00 to 1.01 |

An honest worker pins the shares of its tasks and evicts incomplete shares last, so the last rule counts only races. The bytes
are from four simulated cases with 60 workers. A worker that reports a share as held before it drops it is counted only once
it has a task.

**A revoked task could never send its piece.** Without the pauses, the jobs hung until their deadline. The first guess was a race
between the reports of held and lost shares, and the second a collapse of the message budget. A dump of the stuck workers showed
a computed piece that awaited a grant. The task had been revoked as its grant came, and then given again; the shard ignored
the second offer because the first grant was still open. A large fleet hides this, because another worker takes the task. An offer
now replaces an open grant, and takes up none of the window, so that repeated offers cannot hold it.

## A shard's memory

The planner counted the check vectors of open cells, but the cache of projectors counted only their projections. With an inner
dimension of 2, a projection has a few bytes and its vectors 1 MB, so all 458 stayed. A first test at an eighth of the size
passed before the fix, because the heap had grown enough during the upload. At 12,000,000 rows and 128 MiB, the job adds
172 MiB before and 54 MiB after.

## The limit on unfinished jobs

| option | outcome |
|---|---|
| Check again in each of a submission's transactions | Not built: a submission could be half stored and then refused. |
| A counter that every submission and every end of a job updates | Not built: all of them would conflict on one key. |
| A reservation in the coordinator's memory | Exact on one coordinator. Three could accept three times the limit. |
| **That, and a stored reservation for over 100 jobs** | Two more writes for a large submission, and none for a small one. |

A reservation shrinks as its jobs are stored, so two submissions of 10,000 both fit. It is named by its first job, so a retry replaces it.

## Reads of a wide matrix

An upload does not know whether its stripes will be ranges of rows or of columns. Checksums for slices of a chunk would serve
both, but need a second chunk format. Instead, a matrix with more columns than rows keeps its twelve ranges of rows, and is also cut by columns,
into at most 1,024 chunks of at least 1 MiB. For 4,000 x 50,000 in 72 stripes of columns, the computed ratio of bytes read to
bytes needed falls from 18 to 3.3, and that for rows is unchanged. The upload has 372 chunks in place of 48; its cost was not measured.

## Found by reading, or by the new tests

Each has a test that fails without its fix.

| fault | cause |
|---|---|
| A job never succeeds after a new plan | The plan was made while a block's commit was in flight, so it did not subdivide that block. |
| A job is planned again for ever | The new plan kept sharings whose holder limit shut out a needed worker, or shares too large for one. |
| A tall batch product goes to disk | A transposed plan was 15% cheaper, and has no row order. For a consumer it must now cost under half. |
| A batch with a window of over 32 cohorts hangs | A later cohort's blocks had no reading thread, and filled the memory for consumers. |
| An exception in the scheduler stops all jobs | Its timer was not set again. It now exits, and a new epoch starts. |
| A leader that is cut off from the workers keeps leading | It asked only one other coordinator whether the workers answer there. |
| The leader's memory grows | Ended jobs that had waited for workers, absent consumers on a cluster that is never idle, and the expiry times of deleted sets. |

Two runs of 130 s with random kills and freezes of workers, shards, schedulers and coordinators, on five workers with small
caches and sharings that live 25 s, then finished 45 batches and 370 single jobs. All were exact, and none failed.

## Left

- A failover loses the traffic counters that no committed block holds, which for a streamed job is all of them.
- An overdue task is not sent to the same worker again. With exactly R workers, any lost
  message is therefore a stall and not a delay. Only the lost grant above is known to have caused one.
