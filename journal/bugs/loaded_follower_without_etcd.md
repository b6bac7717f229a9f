# loaded_follower_without_etcd

**Found by** the fixer of the scheduler, a model, from an untried lead.

**How it showed.** With 19,800 queued jobs, one follower's packets to etcd were dropped. A 1 x 1 `multiply` took 19 s.

**Cause.** Its shard got cells but no keys until its lease of 16 s had expired. Only [a leader](loaded_leader_without_etcd.md) resigned earlier.

**Fix.** A follower resigns by the same rule, and logs `coordinator_resigned`. Its work moved after 4.7 s, and the slowest call took 2.3 s.

**Test.** `test_loaded_follower_without_etcd_*` in `tests/cluster/test_resignation.py`.
