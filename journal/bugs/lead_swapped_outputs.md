# lead_swapped_outputs

**Found by** a tester (a model), by reading.

**How it showed.** On a running cluster, two outputs of one size and mtime counted as complete after their names were swapped.

**Cause.** An output was identified by its size and mtime.

**Fix.** The record also has a hash of 1 MiB, from 16 positions. The ctime was rejected, because `chmod` or a copy of the directory would repeat a whole night. Hashing all bytes would read 2.5 TB in a rerun of the night.

**Test.** `tests/cli/test_batch_versions.py`: `test_swapped_outputs_of_one_size_and_mtime_are_computed_again`.
