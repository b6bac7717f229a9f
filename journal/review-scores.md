# Review of the fixes for wrong scores, leaks and hangs

The reviewer wrote none of the code. The question was whether the faults of build 21fe8c3 are fixed at their root.

## Method

- The test files for those faults ran on one snapshot: 753 tests passed.
- About 60 inputs went through `privmm batch` and the Python API on real local clusters: each listed file, and neighbours of it.
  Every listed input gave the right scores, or a refusal that names the cause. The rollback, certificate, cgroup and `reconcile`
  faults were checked through their tests only.
- 68 cases of 14 new tests ran against 21fe8c3, and all failed: Zarr, years, second headers, notices, groups, the spool and reruns.
  The four spool cases fail there only because no spool exists. No test measures the pace of tasks itself.
- The scoring property test ran with 150 other seeds, with 2 to 12 features, and half of them without its dense model. No score missed
  the tolerance, and no clean cohort was refused.
- `python -m benchmarks.scoring` ran once more, now with packed models, on 300 workers with 30 liars. All 30 clean products were delivered,
  the largest error was 0.00094 of its tolerance, and exactly the liars were excluded. The audit's five new faults passed once.
- The speed of the one-machine night was not compared with that of 21fe8c3.

## Found and fixed

| finding | fix |
|---|---|
| The first upgraded run kept the scores of `models/v1` for `models/v2`, and then recorded them as current. | No output of 0.1.0 counts as complete ([the ledger](batch-ledger.md#the-outputs-of-010)). |
| The rule for years needed consecutive years or small values. `2021,2019 / 100,250`, `1990,2000,2010 / 1500,2300,900` and a lone `2019` each gave an extra patient. | A first row of years is refused if no other value is a year. |
| A zero-padded ID after the 200 sampled lines was read as a value. 21fe8c3 refused it, and the check had been removed with its test. | Both are back. |
| Weights 1 and -1.0000000001 on two rare codes that always occur together delivered 0 for -1e-10, the model's whole spread. | Such a score is [refused](tolerance.md#where-the-check-runs). |
| A worker that answered a link probe without reading it added 256 KiB to the outbound count with each answer. That could only worsen a plan. | Only filler that is sent counts. |

## Changed tests

| test | verdict |
|---|---|
| `test_clinical_models` at 16 bits, with `--tolerance 0.05` | Follows from the new default. The error is still compared with the bound. |
| `test_reasonable_models_pass_the_default`, with weights 25 to 50 times larger | The old dense weights have true errors of 5 times the tolerance, so refusing them is right. The old sparse ones reach 0.87 and still pass. A new test holds both. |
| `test_urls`, `test_http_submission_is_checked` | Each follows a change that the changelog lists. |
| The band test of `test_locations`, `test_commands`, `test_holders_that_are_late_elsewhere_do_not_count` | As strict. The last keeps the count of 4, and now also shows that both cells complete. |
| The stall on slow links | It has its original 30 s, and lost the check that no stall comes sooner. That stall now comes after 7 s, because only the shares of other cells extend the wait. No test of a stall failed without that rule, and a new one does. |
| `test_cached_shares_are_not_sent_again` | It now kills the scheduler and the shards where it restarted the coordinator, whose restart must delete the sharings. Another test keeps them through the restart of one coordinator in three. |
| `test_retiring_holder_stays_listed_without_a_replacement` | Stricter: it runs the repair itself, and shows that the repair can act. |
| `reconcile` with `--grace-s 0`, and concurrent parts with `window=2` | Each names the earlier default, and keeps its assertions. |
| The audit's `restore_backup`, which reinstates no worker while the cluster is empty | The refusal that it avoids is correct, and the batch's checks are unchanged. |
| The three tests that outputs of 0.1.0 are computed again | The one in `test_batch_reruns` fails on the earlier code. The two in `test_stored_clusters` passed there, because without the original ctimes every input counts as changed. That fixture is back. |
| The window's bound | It allowed twice the real bound. Exact again. |
| The stored audit trail | It no longer checked the order. Restored. |
| A worker's access to the data port | It requested a route that no longer exists. It now requests the three new ones. |
| Racing by busy workers, and early racing on slow links | These cases went with their rules. |

## What can reach a worker

No path was found for a value, a key, a mask or a second point.

| addition | why |
|---|---|
| `Echo` | Its payload is a constant of zeros. Answers go to another buffer, which is never sent. |
| `PieceHeld`, and a `Task` without a shard | They hold a cell ID and the same share descriptions, and name no point. A false claim changes only who gets tasks. |
| Expected values from another shard | They travel between data ports, on routes that need the coordinator role. |
| Centres for each cohort | They stay in the client. The scales of a public side come from that side alone. |

## What remains

| remainder | why it was left |
|---|---|
| A header of numbers such as `7,3` or `1,2,3` is read as a patient if the weights are an array. So is a column of short numeric IDs in weights, if the features are an array. | Each file is also a valid matrix. Only a required `header` and `id_column` for all numeric text would end this, and `1,2 / 3,4` would then need options. |
| A clean cohort can be refused. With one model of `x` and one of `y`, another cohort's `x` times 1e12 refuses one of its two products. At 1e9, or beside a model of both features, it passes. | Nothing shows which cohort is clean, and scales for each would end the reuse of shares. No score is wrong. |
| A rerun computes only the refused pairs, so workers can count them. | Recording refusals would hide an unchanged rerun. The usual next step, a corrected cohort, shows the same. |
| Formatting competes for the client's cores, and reading an input takes a time that depends on its text. | Only a fixed schedule, or formatting after the whole batch, would hide it. Neither was measured. |
| A missing chunk of a Zarr array with a fill value, and a gap among parts such as `part.0` and `part.2`, are not noticed. | Writers omit such chunks and parts too. |
| An image of a whole single coordinator loses later exclusions, and later revocations until the operator copies or syncs them. | Nothing on that machine is newer than the image. See [rollbacks](rollbacks.md), which also has the gap for a coordinator that is cut off across a restore of an external etcd. |
