# The peer paths on a fifth and a quarter of the fleet

## Question, written before the run

On one machine the peer paths run only with small cells, and all workers share 32 cores and no tunnel. At the night's cell size, with a core or two for each worker,
how do direct, dealt, and dealt and collected compare, and what limits each? One machine cannot hold 60 workers with 2.7 GB of shares each, nor give them 120 cores.

The smallest cluster that keeps each worker's load as in the night has a fifth of everything: 60 workers, T = 6, and jobs of 40,000 x 20,000 x 4,000.
It has three coordinators of two cores, each with one `--part`, and 30 machines of four cores with two workers each.

## Result

One run of commit 2d0a1a9, with `data_path="peers"` and two-core workers, of which 6 lied and a changing half was slowed 3x. It had 3 cohorts and 9 models, and took 22 core-hours with its set-up.

| | |
|---|---|
| 27 jobs, first upload to last download | 398 s, of which about 60 for the uploads |
| Products, and excluded workers | all exact; exactly the 6 liars |
| Code | K, P, L = 6, 2, 1, with 42 cells a job |
| Bytes a job between coordinators and workers | 2.14 GB of shares, and 0.98 GB of results for a product of 0.96 |
| Coordinators' CPU a job | 37 s, without the clients and the tunnel |
| A worker's cores, and its peak memory with 2.6 GiB for shares | 0.3 to 1.2 of 2; 3.5 GiB |

**The coordinators' cores were the limit throughout, and not their links.** Each carried about 135 MB/s in both directions together, where the probe had measured 310.
Of its two cores, the shards had 0.75, the tunnel and the kernel about 0.6, the host took 0.25, and the client, the main process and etcd had most of the rest.
The tunnel runs on the same cores as the shards, so the time of a byte on the link and its time in a shard add. The plan assumed that they overlap, and predicted 5.4 s a job for a measured 14.7.

The last nine jobs needed no more shares, and took about 7 s each. That is 42 core-seconds of the trusted machines, or 210 for a full-size job, where a night of 39 minutes allows 140.
This overstates the night in two ways:

- Pads were 40% of a shard's samples in that phase. They cost in proportion to R / KL, which was 5.8 here and is about 2.5 to 3 on 300 workers.
- Over half of the products still crossed a link, because the parts' jobs ran one after another. [Locality](locality.md) has the cause and the change.

I gave the cluster back after this run, so **direct and dealt, and one-core workers, are not compared yet**. The batch was a poor choice: with B reused three times, shares took two thirds of it,
and the direct path would have needed about 25 minutes. With coordinators this small, no run could have shown what a worker's second core gains.
The comparison needs coordinators of four cores, as in the night, and more reuse.

## The comparison: question, written before the run

The first trial left the question open: how do direct, dealt, and dealt and collected compare on one cluster, and what does a worker's second core gain? One machine has neither the tunnel nor the cores.
This cluster has three of the night's coordinators (4 cores, 4 shards, one `--part` each) and a quarter of its fleet: 76 workers with T = 7, on 38 machines of four cores.
Half the night's inner dimension then keeps the ratio of the workers' time to the trusted machines'. The batch is 2 x 9 jobs of 75,000 x 10,000 x 4,000.

## The comparison: result

Commit 8a5e82ff, one run of each, in this order, after a small batch that caught the 7 liars and opened the peers' connections. A changing half was slowed 3x, and every product was exact.
A one-core worker was pinned to one core of the same machine, so its tunnel had the others: a real one-core machine would be slower.

| path | cores of a worker | K, P, L | seconds | GB a job on the coordinators' links | coordinators' CPU-seconds a job |
|---|---|---|---|---|---|
| dealt and collected | 2 | 7, 1, 2 | 138 | 5.5 | 34 |
| dealt | 2 | 12, 1, 2 | 137 | 7.9 | 32 |
| direct | 2 | 12, 1, 2 | 179 | 12.4 | 37 |
| dealt and collected | 1 | 7, 1, 2 | 179 | 5.7 | 38 |
| dealt | 1 | 8, 1, 2 | 157 | 8.6 | 36 |
| direct | 1 | 12, 1, 2 | 198 | 12.8 | 41 |

Each time includes 19 s of hashing and uploads, in which nothing else ran. A product has 1.8 GB.

- **Dealing gains 1.3x by itself,** with either worker. A quarter of the fleet understates it: a direct share goes to 69 workers here, and to 270 in the night.
- **Collecting gained nothing with two cores, and lost 14% with one.** It halved the inbound bytes, and left each coordinator 1.4 idle cores where dealing alone left 0.5. But the workers then were the limit, and the planner's
  code for that case costs them a quarter more. So it pays only where the coordinators are the limit, and the planner has to choose it from the rates.
- **A worker's second core gains 1.10x on the direct path,** 1.15x with dealing, and 1.29x with both. So the larger workers alone would have made a night of about 70 minutes out of the first one's 78.

## The rehearsal

The same cluster then ran commit 14f64bf4, with the first tuning and `auto`, which chose both paths. It was cold, with its liars still in the fleet, and took 137 s: no faster.
The coordinators were now saturated while shares went out. It showed three things that one machine had not:

- The scheduler took 0.8 ms for each task, 60% of it for single small messages. At the night's 1,700 tasks a second it would have needed more than its one core.
- In a batch of 45 jobs, the leader and its part lost power for 30 s. The batch ended exactly and without help, but in 372 s where about 270 were due. The absent part's products were stored, with their copies, and the
  returned coordinator's shards stayed nearly idle to the end.
- Workers peaked at 3.7 GiB with 2.6 for shares.

The cluster took 104 core-hours in all.
