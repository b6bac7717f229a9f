# Caveats and contradictions

A model listed these from the documents of 0.2.0, and another compared them with today's documents and bug files. It ran only the rows marked "run".

| outcome | meaning |
|---|---|
| Fixed | The code has changed. |
| Document | The behaviour keeps the promises, and a document was wrong. |
| Outside | It is outside the [five promises](../../docs/architecture.md#promises), which assume trusted coordinators of which one crashes, and at most T colluding workers. |
| Open | It is a known issue of the README, with an expected failure. |
| **Unsettled** | It is none of these. |

## Durability and termination

| caveat | outcome | today |
|---|---|---|
| Surviving a loss takes three coordinators. | Outside | The promise is of replicas, and two have no majority after a crash. |
| Trusted nodes only crash, and nobody floods them. | Outside | The promise names crashes. Damaged disks are handled too: [metadata_bit_flip](metadata_bit_flip.md), and in part [running_member_diverges_after_flip](running_member_diverges_after_flip.md). |
| Losing both holders loses a chunk. | Outside | Two faults. |
| A start on an old or empty store deletes chunks. | Fixed | [known_losses](known_losses.md) |
| Two of three members cannot start a stopped cluster. | Outside | All three have stopped: [known_k24_outages_need_operator](known_k24_outages_need_operator.md). |
| A recovery loses writes, or forms a second cluster. | Outside | It needs a lost majority and an operator's command. |
| The safe start is for hosted members only. | Outside | An external etcd is trusted. A restore is noticed: [lead_etcd_snapshot_restore](lead_etcd_snapshot_restore.md). |
| Past 4 GiB, writes need a manual defragmentation. | Fixed | [known_k24_outages_need_operator](known_k24_outages_need_operator.md). The quota stays a stated limit of live records. |
| Clocks must agree within two minutes. | Outside | Only those of coordinators: [lead_client_clock_steps_back](lead_client_clock_steps_back.md). |
| Detection takes up to 12 s under load. | Outside | No promise bounds a failover. It misses the project's target of 5 s. |
| After `ClusterUnavailableError`, a job may exist. | Outside | It was not acknowledged, and a `job_id` makes the retry safe. |
| A `consumer` batch cannot be resumed. | Outside | That is the crash of a client. |
| `timeout` does not bound the download. | Outside | A stalled one fails: [transfer_ignores_retry_timeout](transfer_ignores_retry_timeout.md). |
| A `Client` does not survive `fork`. | Outside | It raises an error that says so (run). |
| Only the submitting call reads a scaled job. | Outside | Its scales are the client's. A batch's rerun reads it too: [api_contradictions](api_contradictions.md). |
| Only 64 consumers may wait for each other. | Fixed | [known_k3_consumer_waits_beyond_64](known_k3_consumer_waits_beyond_64.md) |
| A product beyond the free disk waits. | Fixed | It fails at its deadline, and blocks no other: [oversized_product_blocks_all](oversized_product_blocks_all.md). |
| Over a fifth of the workers under-report memory. | Fixed | Plans leave them out: [small_workers_replan_loop](small_workers_replan_loop.md). |
| An upgrade is a full stop, with no downgrade. | Outside | Jobs survive it, or fail explicitly at their deadlines. |
| Workers expire without `reconcile`, which revokes for good. | Outside | Intended. Wrong revocations are fixed: [reconcile_during_failover](reconcile_during_failover.md). |
| A batch's data expires after 7 days, and `--local` keeps only outputs. | Outside | Both follow the end of the client. A rerun computes what is missing. |
| The spool can hold all products. | Outside | It is the client's disk, and the outputs need space of that order too. |
| Concurrent batches must set `--result-space`. | Fixed | The cluster admits products by its free space: [queued_products_fill_disk](queued_products_fill_disk.md). The advice remains. |
| The night lost leases, passed a memory budget and needed a client's restart. | **Unsettled** | [leases_lost_under_load](leases_lost_under_load.md) and [slow_store_shard_memory](slow_store_shard_memory.md) have fixes, but no night has run since. |
| Only real machines test a power loss. | **Unsettled** | It was only simulated: [lead_unsynced_writes](lead_unsynced_writes.md). |

## Exactness

| caveat | outcome | today |
|---|---|---|
| The check is probabilistic, and rests on AES. | Outside | The goal asks for cheap verification, which is probabilistic. The bound is 2^-80 a job. |
| That bound allows 24 uncounted failed plans. | Outside | It is the project's own figure. Each further plan adds at most 2^-85. |
| Decimal scores have a tolerance. | Outside | Exactness is of integer products. The bound is fixed: [known_k12_spread_of_delivered_scores](known_k12_spread_of_delivered_scores.md). |
| Either of two cohorts may be refused. | Fixed | [known_k14_clean_cohort_refused](known_k14_clean_cohort_refused.md) |
| The overflow bound can refuse a product that fits. | Outside | The refusal is explicit, and precedes the acknowledgement. |
| Changes are detected in the first MiB only. | Fixed | [known_k13_mapped_write_is_stale](known_k13_mapped_write_is_stale.md) |
| The old output of a pair that now fails stays. | Outside | The run fails, and names it as stale: [stale_output_of_moved_model_unnamed](stale_output_of_moved_model_unnamed.md). |
| An object store has no lock. | Fixed, or open in part | [object_store_has_no_lock](object_store_has_no_lock.md) and [superseded_run_overwrites_outputs](superseded_run_overwrites_outputs.md) have the remaining cases. |
| Unnamed sources match by position. | Outside | That defines a matrix product. |
| A numeric ID can be a feature, and `1,3` is two columns. | Open | [known_k1_numeric_labels](known_k1_numeric_labels.md) |
| The check of whole numbers has float64 precision. | Fixed | `1.00000000000000000001` is refused, and `9007199254740993.0` is exact (run). |
| Other URL schemes are untested. | Outside | No promise names them. |
| Rounding errors and label digests are the caller's claims. | Outside | Clients are trusted. |
| Scores of 0.1.0 may be wrong. | Fixed | A rerun computes them again: [upgrade_keeps_misread_output](upgrade_keeps_misread_output.md). |

## Privacy

| caveat | outcome | today |
|---|---|---|
| By default, secrecy rests on AES-256. | **Unsettled** | The goal says "statistically independent", which holds only with `entropy_device`. The README has it as a limit, with no expected failure. `/dev/urandom` is a cipher too, so no default can meet it without hardware. |
| An entropy device gets no further test. | Outside | It is trusted, and no test proves randomness. |
| T counts every holder, and a few more shares reveal an input. | Outside | More than T collude. |
| Shapes, widths, reuse and timing show. | Outside | The promise is of the shares' values. |
| Values can show in ten ways. | Open | [values_show_to_workers](values_show_to_workers.md) |
| Expiry takes back no share, and a deleted key may stay on disk. | Outside | T counts former holders, and that disk is trusted. |
| Coordinators and backups hold plaintext, analysts read all, and deletion overwrites nothing. | Outside | All are on the trusted side. |
| One machine with T + 1 identities reads the inputs, and a reclaimed disk holds a key. | Outside | Each identity is one of the T workers. |
| Plaintext passes through `TMPDIR`, and a killed writer leaves a multipart upload. | Outside | Both are the client's storage. |
| 0.1.0 wrote to `./s3:/`, and its backups quote values. | Fixed | In 0.2.0. The changelog has the steps for old files. |

## Exclusion and access

| caveat | outcome | today |
|---|---|---|
| The second for an exclusion counts only without a fault. | Outside | The promise says "within one job", and a late shard checks every piece: [contradictions](contradictions.md). |
| Faulty hardware is excluded, and stalling is not. | Outside | The promise is of bad pieces. |
| A partitioned coordinator serves a revoked client for 30 s. | Outside | Clients are trusted. |
| Revocation does not contain a stolen coordinator or CA key. | Outside | Both are trusted. |
| A restored image needs `credential sync`. | Open | In part: [image_restore_readmits](image_restore_readmits.md). |
| A certificate without a role is an operator's. | Outside | Only old builds issued those, to trusted clients. |
| API revocations leave the registry unchanged. | Outside | Coordinators and workers keep them. A renewal from the registry gives a new serial. |
| A restored cluster directory lacks later identities. | Outside | Workers that then share a point learn no more. |
| The audit trail merges and drops events, and logs can miss some. | Outside | No promise is of the trail. |

## Time

| caveat | outcome | today |
|---|---|---|
| Jobs "should" finish in 2x, and took 2.04x on slow links. | Fixed | 1.83 in the simulator: [slow_links_miss_2x](slow_links_miss_2x.md). |
| "Slowed" means 3x. | Outside | That is the goal's swing. |
| Most ratios are simulated. | **Unsettled** | Small jobs have run on 300 processes. Full-size ratios are still simulated. |
| Slow workers must be spread evenly over the machine sizes. | Open | [slow_links_miss_2x](slow_links_miss_2x.md) |
| The audit omits 2x, refusals, roles and expiry. | Outside | Tests and benchmarks check them. |
| The dry run was not compared with long batches. | Outside | It is an estimate. |

## Contradictions

| caveat | outcome | today |
|---|---|---|
| C1: 2x against 2.04 | Fixed | [slow_links_miss_2x](slow_links_miss_2x.md), whose uneven case is open. |
| C2: independent shares | **Unsettled** in part | The documents agree: [contradictions](contradictions.md). The signals are open, and AES is unsettled, as above. |
| C3: compatible routes | Fixed | [contradictions](contradictions.md) |
| C4: parts of a failed job | Document | [api_contradictions](api_contradictions.md) |
| C5: `InvalidInputError` | Document | [api_contradictions](api_contradictions.md) |
| C6: workers and refusals | Open | [values_show_to_workers](values_show_to_workers.md) |
| C7: two copies | Document | [contradictions](contradictions.md) |
| C8: healthy replication | Document | The status includes each member's vote, and `audit/README.md` now says so. |
| C9: exclusion "at once" | Document | [contradictions](contradictions.md) |
| C10: the count of losses | Document | Both pages give both rules. |
| C11: 2^20 cells | Document | The planner enforces the limit on cells, which the error bound needs. |
| C12: two or three others | Document | [contradictions](contradictions.md) |
| C13: who reads a scaled job | Document | [api_contradictions](api_contradictions.md) |
| C14: what the audit checks | Document | [contradictions](contradictions.md) |
| C15: a worker's routes | Document | [contradictions](contradictions.md) |
