# small_http_input_keeps_stale_output

**Found by** a tester, a model, at 68faa7e.

**Symptom.** An HTTP input of at most 16 MiB is published, scored by a batch, and replaced at the same size, all within one second. Every rerun keeps the old scores.

**Cause.** The input's key holds Last-Modified, which counts whole seconds. Only a read in ranges waited for the end of that second.

**Fix.** A batch waits for it when it computes the key, before any read. Since [a later fix](http_ranges_mix_two_versions.md), that costs up to 1.05 s for all files together.

**Test.** `test_small_http_input_that_is_replaced_within_its_second_is_not_stale` in `tests/cli/test_batch_versions.py`.
