# An array that reuses its buffer gave a wrong product

**Found by** the API tester, a model.

**Symptom.** An on-demand array that fills one buffer for each slice gave 36,504 wrong rows of 40,000, with no error.

**Cause.** A slice with the target dtype was queued as a view, and sent after up to 16 later slices had overwritten it.

**Fix.** `open_array` copies each slice, unless the source is a plain NumPy array or memory map. That one place also covers `regroup_rows`,
`read_values` and batches. It costs one copy of each block of such a source.

**Test.** `test_blocks_stay_valid_if_the_source_reuses_its_buffer` in `tests/client/test_repeated_reads.py`.
