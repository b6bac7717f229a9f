# Parts with other inputs formed one batch under a `batch_id`

**Found by** a model that read the journal. **Open in part.**

**Symptom.** Two parts with one `batch_id` and different inputs showed as one succeeded batch. Each output was right for its own part's inputs.

**Cause.** With `batch_id`, copies may differ in their bytes, so a part's first run was compared with nothing.

**Fix.** Names and options do not depend on bytes. A part that differs in them now makes the others count as not started.

**Open.** Other values under the same names. A report has only keys of bytes, URLs or declared versions. A copy in another bucket and another cohort both give unrelated keys, and need opposite answers.
A hash of the values would not tell them apart either: two exports of one query differ in their row order, and CSV and Parquet in their last digits. Declaring such copies equal is the purpose of `batch_id`. Without it, the keys are compared.

**Test.** `test_batch_id_joins_no_first_runs_of_other_inputs` in `tests/cli/test_batch_identity.py`. Its case `value` is an expected failure.
