# known_k13_mapped_write_is_stale

**Found by** the batch tester, a model, from a limit that the journal recorded.

**How it showed.** A write through a memory map, past a cohort's first MiB, left the old output complete.

**Cause.** A write to a dirty page changes neither mtime nor ctime, and only the first MiB was hashed.

**Fix.** All bytes of a local input are hashed at the start of a run, and again after its upload. An `fsync` before the `stat` would cost less, but helps neither on tmpfs nor within one clock tick. The cost is that a rerun reads every input once, and that the first job waits for those hashes.

Older records are not used: see [upgrade_keeps_misread_output](upgrade_keeps_misread_output.md).

**Test.** `tests/cli/test_batch_versions.py`: `test_change_past_the_first_mebibyte_needs_no_new_time`, `test_write_during_an_upload_fails_the_product`.
