# A frozen main process of the leader stopped all jobs for 16 s

**Found by** the tester of the scheduler and shard fixes, a model.

**Symptom.** While the unfinished jobs had 2^28 entries, SIGSTOP of the leader's main process alone stopped all jobs for 16 s.

**Cause.** The scheduler stopped its heartbeats, but still accepted the followers' probes, so none deposed it. Only the lease
ended the epoch, and [the longer lease](leases_lost_under_load.md) made that 16 s.

**Fix.** A scheduler whose main process is silent closes new connections. A probe that is closed within 0.4 s has failed, and a majority
must still hear nothing. The leases are unchanged. In one run on a busy machine, the first job ended 3.5 s after the freeze.

**Same mistake.** A scheduler that has not learned its epoch also closes the probe, and is now deposed too. A follower's frozen main
process silences its shards, which lose their work without a lease. [A leader without etcd](loaded_leader_without_etcd.md) is open.

**Cost.** A main process that is blocked for twice the silence limit, which is 4 to 24 s, loses the leadership under any load.

**Test.** `tests/coordinator/test_silent_main_process.py`.
