# lead_swapped_outputs

**Found by** a tester (a model), by reading.

**How it showed.** On a running cluster, two outputs of one size and mtime counted as complete after their names were swapped.

**Cause.** An output was identified by its size and mtime.

**Fix.** The record also has a hash of all its bytes. A first fix hashed 1 MiB, from 16 positions, and so missed a change between them. The ctime was rejected, because `chmod` or a copy of the directory would repeat a whole night. The cost is one read of each local output after it is written. A rerun [seldom reads it again](rerun_reads_every_output.md).

**Test.** `tests/cli/test_batch_versions.py`: `test_swapped_outputs_of_one_size_and_mtime_are_computed_again`, `test_change_of_one_score_in_a_large_output_needs_no_new_time`.
