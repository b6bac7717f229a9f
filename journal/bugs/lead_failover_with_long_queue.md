# lead_failover_with_long_queue

**Tried** by the fixer of the scheduler, a model: three coordinators and six workers on three cores, with 19,800 queued jobs. The leader also led etcd.

**Not reproduced, and not changed.** A tiny job that was submitted at the fault was downloaded 1.8, 1.9 and 2.2 s after a kill, and 4.6, 4.6 and 4.7 s after a pause.
The targets are 3 s and 5 s, and the lead had 4.3 s and 7.7 s. The new leader's event loop is busy for about 0.5 s as it takes over the queue, so a busier machine can miss the second.
