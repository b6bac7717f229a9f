# K25: other traffic on the metadata store's disk stalls the cluster

**Found by** earlier benchmark runs on one machine, in which workers' caches shared the coordinators' disk. One had no leader for 30 s.

**Reproduced** by the fixer of the scheduler, a model, who delayed every fsync of all three etcd members for 30 s with `strace`.

| Delay of an fsync | A 2 x 2 job, which otherwise takes under 0.1 s |
|---|---|
| 0.2 s | 1.1 to 1.5 s |
| 0.7 s | 14 and 16 s |
| 2 s, or 20 s | No quorum, and every lease expires. The job ended within 0.5 s of the fault's end. |

Every product was exact, and no operator was needed.

**Cause.** etcd fsyncs a vote before it answers, and the election timeout is 0.5 to 1 s. That probably also explains the run without a leader.

**Not changed.** This is a fault of a majority of the disks, which no promise covers. Skipping the fsync would lose data, and a longer election timeout would
miss the failover target of 3 s. One slow disk is a single fault: see `stalled_disk_stops_jobs.md`.
