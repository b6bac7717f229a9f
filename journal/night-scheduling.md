# The planner and the scheduler in the third night

The night has six trusted machines of four cores, and 300 workers of two. The workers and the trusted cores are both near their limit, so idle time of either is lost.
Figures are simulated, from one seed, unless they say "real". The real ones are from a quarter of the fleet. The testers were models.

## The simulator

The shards, the tunnel (5.5 core-seconds a GB) and the local client now share a machine's cores, and a crashed coordinator can return: `night --shared-cores --failover-at-s`.
A full-size simulation runs at about half of real time. For the steady state I placed the shares on the workers' disks in no time, made the coordinators equal, and slowed only the workers' arithmetic, as `remote_worker.py` does.
My first version of that delivered them to memory instead. The write-back then kept the disks busy for 100 s, and made a good change look useless.

"Useful cores" below is the workers' time in pieces that were used. A job needs 1,414 core-seconds of it, so 322 is 4.4 s a job.

## The code

| K, P, L | R | Pads and peer pieces, GB a job | 40 Bs on a worker, GB | Verdict |
|---|---|---|---|---|
| 15, 2, 2 | 179 | 28.6 | 6.4 | The only good code for 11 GB of disk. A shard holds two cells, and the window is one job. |
| 26, 1, 3 | 223 | 13.7 | 8.5 | Chosen if the workers seemed fast. Each cell would need 88 of the 135 slow workers, which doubles a job's time on paper. |
| **30, 1, 2** | 179 | 14.3 | 12.8, or 9.6 packed | Needs share files of 12 bits and 12 GB of disk. A shard holds three cells, and the window is 1.5 jobs. |

A collected plan's bytes hardly depend on R, so R is now at most 0.6 of the fleet there. That is what 135 fast and 135 slow workers supply without waiting.

The planner alone, with each measured rate varied, dropped a peer path in mid-batch when the workers reported 16 to 32 ns a byte, or links of 20 MB/s. They measure both under the batch's own load.

| Option | Result |
|---|---|
| A penalty of 2.5 for dropping a path | Built first. The price of a broken promise outweighed it in both cases. |
| **A batch never drops a peer path** | A new leader takes the code and the paths from the batch's stored plan with the largest R. |

A probe that keeps the leader's cores busy now counts as a limit even if the workers' links seem slow. Pricing every code on every path blocked the leader's loop for 0.5 s, and its heartbeats allow 1.6 s on a machine that is 2 to 4 times slower.
Only a shortlist is now priced on the peer paths, which takes 0.1 to 0.2 s.

## Keeping the workers busy

| Change, in this order | Useful cores |
|---|---|
| Four parts' jobs advance together, since six Bs exceed half of the memory. Two machines have no local block. | 150 to 260 |
| All six, in three quarters of the memory | 288 |
| They start about three blocks apart, so that a worker reads one B at a time from its disk | 302 |
| A worker holds two more tasks, which it runs during that read | 322 |
| Five more | 326 in the one interval that I ran, against 328 |
| A lead of 16% of the memory instead of 10%, without the two tasks | 302: no gain |

## The scheduler's CPU time

Real: 0.8 ms a task, of which 60% was for packets. The night has 1,700 tasks a second. A task caused four packets: the task, the report of its piece, the task again with its shard, and the order to free the piece.

- A worker with four tasks and 0.2 s of work left holds its report back, so three share a packet, and so do the three tasks that answer them.
- The second task of an early cell, and the order to free a piece, wait for that packet.
- A shard gathers the verdicts of a large collected cell for 80 ms instead of 3.
- The scheduler advances every 24 ms instead of 8 while all jobs are large. That alone took 35% off its simulated CPU time.

The useful cores stayed at 322. The simulator does not charge for packets, so it cannot show the first three gains.

## Shards' speeds starved the shards

Real: after a power cut, three of twelve shards did nearly all the work until the batch ended, and it took 372 s in place of about 270.
A shard that deals, or that holds blocks for a late client, completes few cells, and was taken for slow. It then got one cell at a time and no segment, and a speed rises by at most an eighth in each sample.

I had seen speeds of 0.12 in the simulator minutes earlier. Turning them off there changed little, so I had judged them harmless. That run had no late client, and was too short to show that they stay low.

Cells of over 32 MB now leave the speeds alone. A slow shard still gets fewer of them, because it takes one only when another ends.
Each dealt stripe now also goes to the first free shard. Before, one shard dealt its last stripes alone for a minute after a failover: the first jobs ended at 160 s, and now at 120.
With one coordinator at a third of the others' link, or 20 s after a crashed one has returned, the useful cores are above 320 again.

## What the real night showed

**Locality was lost entirely.** The host took up to half of one coordinator, and its consumer fell three jobs behind. Its quota held its blocks back, and they filled the whole search for a local block.
My simulations of a slow coordinator had missed that, because they slowed only its link, and a simulated client reads blocks in any order. Such a consumer's blocks now come last, and its machine computes no block for another.
In the bare scheduler, with one consumer that reads nothing, the others' local fraction rises from 0.24 to over 0.9.

**The first cohort took about 850 s, where I had predicted 380 to 450.** Dealing cost 14 core-seconds a GB, and not 8.4. A segment of B then lasts 35 s, and only three Bs, or 24 segments, are in transit.
One slow coordinator kept all three there, and the other five were idle for 70 s. A dealt B now has segments of 3 s at the probed rate, which is one for each shard.

| One coordinator with 1.6 of 4 cores, seconds 60 to 140 | The other five are busy | Shares, GB |
|---|---|---|
| 8 segments | 39 to 100% | 95 |
| 24 segments | 75 to 100%, mostly over 93 | 122 |

The shards then deal earlier and decode later, so this does not show a shorter cohort. It has not run on real machines.
Neither simulation had finished a job after 480 s. The simulated cores serve requests in order, so each tile and each slice of a block on the overloaded machine probably waits for seconds, which exaggerates its slowness.
The weakness behind it is real: no other shard takes over a segment or a cell that a slow one has begun.

## Bugs

- **The scheduler raised KeyError** if a worker left between an order of its share and the next `advance`. A task that is repeated after a withdrawn piece orders shares outside of `advance`, and the liar that caused the withdrawal is excluded just then. One full-size simulation in about ten hit it.
- A piece that was computed before its share's eviction counted as proof that the share had arrived again. If the sending shard then failed, the worker was a holder without the share. The seeded test of random events found it once the speeds had changed its course.

## Not done

- **The first two cohorts together.** The first needs every B, so the trusted side limits it, and the workers limit the rest. Running each new B against two cohorts would gain about 50 s. The client submits the second cohort in reverse order, and its upload ends late.
- Sending the Bs during the first cohort's upload. No job exists yet, so nothing has a plan.
- Segments on a coordinator that holds their chunks: 0.27 GB a job, or about 1% of the trusted time.
- A fourth B in transit, or 12 segments. With equal coordinators both raised the shards that deal from about 18 to 20, and the rate not at all. That is why I had wrongly left the segments alone before the night.
- Fewer spare dealers once the liars are excluded. It would save 13% of the dealt bytes, but a replaced worker can lie too.
