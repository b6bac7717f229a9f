# absent_part_with_same_inputs

**Found by** the tester of the batch fixes, a model.

**How it showed.** After `rm scores/*`, or with another `--format`, a run of part 0 alone showed the batch as succeeded.

**Cause.** Only a new ledger or other inputs outdated a report. The shell leaves the hidden ledgers.

**Fix.** The format is in the parts' input keys. A finished part records its run ID and its count of outputs. A starting part lists the directory, and reports the runs that have lost outputs. Comparing counts on the cluster was rejected: a part that finishes between the listing and the report would count as not started.

**Test.** `tests/cli/test_batch_identity.py`: `test_part_without_its_outputs_counts_as_not_started`, `test_loss_of_one_parts_output_leaves_the_other_parts_report`.
