# complete_part_needs_cluster

**Found by** the batch tester, a model.

**How it showed.** A rerun of a complete part exited 1 while the cluster was down.

**Cause.** A part, and a run that was killed during its clean-up, took the path for missing products.

**Fix.** Every run with nothing to compute turns the cluster's error into a notice. The next run repeats the clean-up.

**Test.** `tests/cli/test_batch_identity.py`: `test_complete_part_needs_no_cluster`.
