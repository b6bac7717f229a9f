# What the testers of 0.5.0 found

All testers were models that had written none of the code. A find counts once, by its worst effect.

| tested | time | loss | wrong answer | security | outage | other | caused by a fix |
|---|---|---|---|---|---|---|---|
| 0.4.0: the core | 40 min | 0 | 0 | 1 | 1 | 3 | |
| 0.4.0: clients and connectors | 40 min | 0 | 11 | 0 | 0 | 5 | |
| 0.4.0: the operator's tools | 40 min | 1 | 0 | 2 | 2 | 1 | |
| The fixes of chunks | 30 min | 1 | 0 | 2 | 0 | 0 | 2 |
| The fixes of access and the controller | 30 min | 0 | 0 | 2 | 3 | 1 | 3 |
| The fixes of inputs and scores | 25 min | 0 | 5 | 0 | 0 | 4 | 8 |
| The fixes of etcd | 25 min | 0 | 0 | 0 | 1 | 0 | 0 |
| The fixes of the peer paths | 25 min | 0 | 0 | 0 | 0 | 1 | probably 1 |
| The repairs of inputs, with S3, the dry run and DuckDB | 25 min | 0 | 7 | 0 | 0 | 2 | 4 |
| The repairs of storage, access and the controller | 35 min | 1 | 0 | 0 | 3 | 1 | 4 |
| The second repairs of inputs, and the client's faster reads | 15 min | 0 | 2 | 0 | 0 | 3 | 4 |
| The peer paths' repairs, and the faster data path | 30 min | 0 | 0 | 0 | 0 | 0 | 0 |

Three of the seven wrong answers had been fixed, and were reopened by repairs of false refusals. A review of the last loss's fix found [another loss](second_start_on_old_store.md), which that fix had partly caused. A tester's lead showed [a third](power_loss_restores_chunk_lists.md), from checkpoints that were written in place for speed.
The core's tester recorded 32,418 requests, 4,629 products and 94 faults on 0.4.0, with no loss and no wrong product. Its two runs of the earlier history checker missed deadlines on three saturated cores, and overload was not shown to be the cause.

## Changed tests

Each tester of a fix read the existing tests that it had changed. No limit, timeout or seed was loosened. Two tests of chunks and one of `ignore_columns` had become weaker, and the test of a store's owner hid a bug. All four were corrected.
The tester of etcd found an expected failure that had been removed without an equivalent, and a narrowed test. Both were restored. The test of a worker without a peer port now has 5 workers in place of 3, because two dealers are no honest majority.
A change of the planner pinned the code of the slow shard's test, which changed a fault test's workload. A tester noticed, and the unpinned case is back. The wide product's script wraps a method that partial reads bypass,
so it now counts nothing. Its replacement counts bytes at `_download_frame`; a tester saw it fail without the fix, and measured 429 MiB for 429 MiB stored on a real cluster.

## Fixes that no tester has tried

- The repairs of the finds in the rows for storage, access and the controller, and for the second repairs of inputs.
- The majority's start after a false alarm on every member, and a poll's revocation check against one member.
- A lone `recover` and undated keys, which were only read. Directory buckets, empty listing pages, growing inputs and revoked waits.
- The fixes of that power loss, of overlapping blocks, of the lookahead, of false stalls and of cancelled pushes.
- The local first copy of a cohort and the suspension of a slow shard, beyond exact products. The planner's rules. A worker's memory.

## Leads that nobody has tried

- **Access.** After a drain, revoked hosts stay voters of etcd, and the status calls them only unreachable. A key that only a cutoff refuses is not listed as revoked. `entropy_device` is checked on one coordinator, and not in a restore.
  A renewal through the API does not reach the registry, and a restore drops it.
- **Clients.** Long parts named `export-0.csv` and `export-1.csv` are scored as separate cohorts.
  Packed consumers that wait for each other may need 10 minutes for 1,000 models. A lost reply to a "busy checks" refusal may give a permanent 409.
- **Peer paths.** On 0.4.0, collectors were replaced 333 times in 30 s after a full restart, on saturated cores. Short outages of the uplink stopped the peer roles of 2 or 3 honest workers.
  A suspended shard whose disk later becomes required may delay jobs by 60 to 480 s.
- **Storage.** A repair's timeout of 30 s may never be met below 17 Mbit/s. A backup fails if one holder is dead and the other copy is corrupt.

## The bugs' scripts

At 61db12c1, all 40 scripts of the losses, wrong answers, security holes and peer paths of 0.4.0 passed. At 4680d017, 43 of the 46 scripts of its outages and other broken promises passed.
`resubmission_of_aligned_pair_fails` and `inner_parts_fail_result_bits` showed their bugs, and `upgrade_rollback_does_not_start` was not run.
