# grid_label_reads_time_out

**Found by** the tester of the scoring fixes, a model. The fix of [http_misaligned_default_columns](http_misaligned_default_columns.md) caused it, and no release had it.

**How it showed.** A grid of 100 arrays by 100 named weight tables timed out on a healthy cluster.

**Cause.** The coordinator read and decoded the weights' labels once for each pair.

**Fix.** It reads each matrix's labels once, and keeps a summary of a few flags.

**Test.** `test_labels_of_a_grid_are_read_once_for_each_matrix`, in `tests/api/test_submission_outcome.py`.
