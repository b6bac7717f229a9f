# size_check_loads_sparse_cohorts

**Found by** the tester of the batch fixes, a model.

**How it showed.** The keys of three CSC `.npz` cohorts of 1.1 GB took 6.7 GB of memory, in place of 0.08 GB. No release had it.

**Cause.** The fix of [lead_oversized_input_is_read](lead_oversized_input_is_read.md) opened each large file, which loads such a matrix.

**Fix.** A `.npz` file is not opened for its key. An oversized one is therefore hashed before it is refused.

**Test.** `tests/cli/test_batch_versions.py`: `test_key_of_a_large_npz_file_needs_no_reader`.
