# lead_full_tmpdir_ends_batch

**Found by** the fixer of batches, a model, from a list of untried leads.

**How it showed.** `TMPDIR` was a 200 MB tmpfs that filled after a slow consumer's first call was detached. The batch ended with ENOSPC.

**Cause.** The free space was read once. A later copy failed after it had taken rows from the stream, and its job was deleted.

**Fix.** A copy's range is allocated first. If that fails, the call keeps its job, as it does beyond the file's limit.

**Test.** `tests/cli/test_batch_consumers.py`: `test_call_stays_attached_if_tmpdir_refuses_its_rows`.
