# K25: other traffic on the metadata store's disk stalls the cluster

**Found by** earlier benchmark runs on one machine, in which workers' caches shared the coordinators' disk.

**Not reproduced again, and not changed.** A write is acknowledged only after an fsync on a majority of the members. If
another program saturates the disks of that majority, no write can finish, and not waiting for the fsync would lose
data. On separate machines one slow disk is a single fault: see `stalled_disk_stops_jobs.md`. The run that had no leader
for 30 s left no logs, and stays unexplained.
