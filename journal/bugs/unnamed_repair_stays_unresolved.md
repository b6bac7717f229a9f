# unnamed_repair_stays_unresolved

**Found by** the fixer of batches, a model, by reading.

**How it showed.** A failed `consumer` batch with features in memory and no `name` stays unresolved for a day after its repair (K30).

**Cause.** The repair and a batch of another cohort both have the same input names and other values.

**Fix.** Such a batch is now known by a hash of its inputs, or by the ID of a `Matrix`. So a rerun resolves it after a repair of the
consumer, the tolerance or the cluster. That costs one more pass over the features. A function or a [lazy source](unnamed_batch_hashes_lazy_sources.md) is not read for it, and stays unrecognized.

**Was open in part: a repair of the inputs' own values.** No rule on the arguments can fix it. `test_unnamed_batch_in_memory_leaves_the_failure_of_another_in_view`
passes `[[nan, 1]]` and then `[[1, 1]]` as two cohorts, and the expected failure passes the same values as a repair. Only the identity of the array object differs, and
a caller that loads each cohort into one buffer has that too. Equal names were once taken for a repair, but that
[hid other cohorts' failures](consumer_batch_resolves_other_cohort.md), which is worse. With a `name`, the repair is recognized.

**Fixed** by the [explicit identity of runs](../run-identity.md). The repair passes `batch_id=summary.batch_id`. Without that or a `name`, it is still another batch.

**Test.** `tests/cli/test_batch_identity.py`: `test_repair_with_its_batch_id_resolves_an_unnamed_batch`.
