# Switches that are off by default

## The problem

A default should be the fastest setting that is safe, so each switch that is off needs a reason. A model went through the configuration
files, every command's options and the client's keywords. Of those that trade speed or safety, only `peer_port` gave its reason in the code.
Each now does, at its definition in the library. A command's flag only passes its value on.

## The rule

A switch stays off only if turning it on needs a fact that the user has and privmm lacks. None is off for want of testing.

| Switch | Gains | The fact | Evidence |
|---|---|---|---|
| `peer_port` | 1.3x where the coordinators are the limit; over 3x behind a thin uplink | The firewall allows it. | [The trial](peer-paths-trial.md), [the choice](path-choice.md) |
| `public` | 38% of the traffic | The matrix is no secret. | [Verification](verification.md#a-public-b-and-an-entropy-device) |
| `entropy_device` | Secrecy that rests on no cipher, for 82% more disk | The threat model, and a good device | The same |
| `result_bits` | A quarter of the bytes and the time | A bound on the scores | [The kernel](kernel-night.md#result_bits35) |
| `precision_bits=16` | One prime of five | Errors 250 times as large are acceptable. | [Rounding](rounding.md) |
| `output_dtype="float32"` | Half of the output | Seven digits suffice. | [The output path](output-path.md) |
| `privmm_version` | Two hashes of each input | The version changes with the values. | [Hashing](batch-start-and-resumption.md#hashing) |
| `row_count`, `sha256`, `require_all_chunks` | Detect a truncated input | What was written | [Tables](contract-tables.md), [containers](contract-containers.md) |
| `match_by_position` | Accepts unrelated names | Both orders are equal. | [Labels](labels.md) |
| `allow_duplicate_ids` | Accepts repeated row IDs | No part file is stale. | [Tables](tables.md) |
| `force_takeover` | A rerun without the permission to abort writes | The earlier run is dead. | [Takeover](run-identity.md) |
| `--force`, `--allow-connected`, `--allow-empty` | Immediate revocation | The loss is intended. | [Coordinators](bugs/revocation_strands_last_copies.md), [workers](enrollment.md) |
| `PRIVMM_UNTESTED_ETCD_VERSION` | Another etcd | The tests pass with it. | [Rejoining](etcd-rejoin.md) |

A fixed `data_path` is for comparisons. `auto` is the default because [each fixed choice loses somewhere](path-choice.md).

## Switches with no entry of their own

- **`value_bits`.** Two int16 matrices need four primes, and two int64 ones six. Shares, tasks and pieces are proportional to the count, so the bound saves a third; that is arithmetic, not a measurement.
  Taking the bound from the values would show workers their magnitude in the count of primes.
- **`expected_use_counts`.** The planner counts the queued jobs, which is exact for a grid or a batch. It cannot know later calls. A wrong count costs only time. The gain was not measured alone.
- **`missing_weights` and `missing_features`.** With either, a name that is on one side only is no error. A misspelt name or another allele then drops its term from every score without a message.
- **`allow_weaker`.** A lower T gives a smaller R. But shares that were sent under it cannot be taken back, so a mistyped value must not apply. `cluster up` once passed it by itself, and [weakened a stored policy](bugs/local_up_weakens_policy.md).
- **A local cluster's `worker_disk_bytes`.** Its workers share the metadata store's disk. With 300 of them, [coordinators stopped answering for 30 s](figures.md), so the default became 0.
  The cost is that shares beyond the workers' memory are sent again. Workers on their own machines use their disks by default.
