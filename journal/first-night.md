# The first whole night

400 jobs of 200,000 x 20,000 x 4,000 ran once, on commit 44b5884, in 77.8 minutes. It had one-core workers and 16 more cores for clients, and moved 30.7 GB and took 81 coordinator CPU-seconds a job. BLAS needed 130 minutes on its cores. The manual of 0.3.3 has the
machines, the figures and the plot. This entry has what happened, and what it says about the next step.

The build had the probe and K = 45 ([link-rates.md](link-rates.md)), lever 3, running ahead and a window of two cohorts. It logged the
scheduler's state every 10 s. It was not quite a run of the defaults: for 55 s in minute 23 I forced the send window to 1 MB, and I profiled one
coordinator twice. The power cut reached the metadata store's directory, and not the chunks, which did not fit that volume.

## A false start

The first attempt died after five minutes. The benchmark kept all 40 models in each client's memory, 6.4 GB of 8, and the kernel killed two clients.
Their jobs went on as stored jobs, and two coordinators lost their leases within a minute. I noted that, and did not wait for a fix.

## The run

| minute | event |
|---|---|
| 1.2 | The first cohort is stored, and the probe has run. One client uploaded it alone. |
| 5.5 | The first product is delivered. |
| 14.0 | **A client gives up.** It could not connect to one coordinator for 30 s, and each lost block was computed again on that same coordinator. |
| 14.5, 16.8 | **Three leases are lost, and the leader changes twice.** As in the false start, the absent client's product was being stored, and its replica writes crowded etcd. |
| 23.7 | I restart that part by hand, on its stored models. It computes its two delivered products again. |
| 27 | All 40 Bs are out. Only 34 jobs have finished. |
| 39.0 | Ten workers are replaced by new identities. The next 300 s finish a job in 8.1 s, against 8.7 before. |
| 48.3 | A coordinator that hosts etcd and does not lead loses power, and is started 30 s later. It serves after 48 s. The next 200 s finish 17 jobs in place of 24, so the cut cost about a minute. **Another coordinator loses its lease twice.** |
| 77.8 | The end. From minute 52 a job took 8.2 s. |

Five worker machines vanished during the night, for a reason that I do not know. The surviving honest workers that I read in minute 38 had peaked
at 3.2 to 3.4 GB of about 3.9, so memory is not ruled out. No job needed another code.

Four of the five lost leases were those of the one coordinator without an etcd member. One of its shards reached 3.86 GiB after the failovers,
and one elsewhere 3.35, against a budget of 3.25. The cause is not found.

## The links were full all night

The coordinators carried 2.63 GB/s on average, and 2.3 to 3.2 in every minute but the first two and the last, whatever the mix of directions.
So the time was the bytes over that rate, and the faults cost what they sent again.

| GB/s of all six coordinators | in alone | out alone | both |
|---|---|---|---|
| raw TCP with 60 of the workers' machines, before the night | 2.68 | 3.41 | 3.86 |
| raw TCP with all 295, after it | 1.90 | 2.23 | 2.81 |
| the probe | 1.74 | 2.27 | 2.83 |
| the night | | | 2.63 |

The second row sums both directions, because the previous phase's queues were still draining. It is one run, with 1,770 connections and no
window, and overload may have lowered it. If it holds, **the rate depends on the number of peers**, the night had 94% of what is there, and the earlier
figure of 3.95 GB/s was never available to it. The tunnel's kernel threads search a list of their sockets for each packet, which would explain that.

At 2.63 GB/s, the simulator's 28.0 GB a job take 71 minutes, and 72 with the first upload. The night moved 30.7. The excess holds headers and
retransmissions, the shares lost in two failovers, ten workers' new shares and the repair; I did not separate them. **65 minutes need 2.9 GB/s or 25 GB a job.**
Six other coordinators of this size reached 3.2 GB/s with ten large worker machines.

## Fixed since, and not yet run at this size

| fault | change |
|---|---|
| One unreachable coordinator failed a part. | A lost block goes to another coordinator, and a stream gives up only after five failures. |
| Replica writes cost leases. | A shard writes two large frames at a time ([data-path.md](data-path.md)). |
| After a failover, shards timed out on each other's projections, and all computed them. | They wait for a live owner, and tell a new scheduler what they hold. |
| While Bs went out, a client read 15 to 45 MB/s. | The send window follows the probed rate. At a forced 1 MB, the round trip fell from about 55 to 21 ms, the clients' total rose from about 195 to 330 MB/s, and the links' total did not change. |
| A cohort's upload took about 200 s over the busy links, so its shares often began as the previous cohort ended. | The window is three cohorts where the disks allow it. |

Windows of 2, 4 and 10 MB had carried the same total in the false start, at round trips of 35, 56 and 130 ms.

## Untried

- **Fewer peers at a time.** If a machine's rate falls with its busy peers, the smaller send window may raise it, and so may a smaller grant window. This is the
  only lever that could reach 65 minutes on these machines. Measure raw TCP with 300 peers and a bounded number of active ones first.
- **Free a block once the client has received it.** 40 to 60 blocks awaited their clients, and a shard then had room for one open cell. A client's 1 to 2 GB of read-ahead was
  mostly complete reads behind one slow coordinator. One pair of machines carried 15 to 100 MB/s, however many connections it had.
- **Upload the first cohort from all parts:** up to 50 s.
- **A longer lease under load.** Silence may last 12 s at this load, and the lease only 4. A wrong failover threw away the shares in transit.
- **Products of 46 bits in place of 48** would save 0.2 GB a job.
