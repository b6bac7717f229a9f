# http_batch_sleeps_for_each_model

**Found by** a tester, a model, at 445f3ae. [A fix](small_http_input_keeps_stale_output.md) caused it.

**Symptom.** With 40 models on an HTTP server that sends no Date, a batch took 57 s, against 4.5 s before.

**Cause.** Without Date, each file's version needs a wait of a second. Every later check of its key waited again, one model after another.

**Fix.** Only the first computation of a key waits. The later checks compare the same version.

**Cost.** The first wait remains. Since [a later fix](http_ranges_mix_two_versions.md), all files share it.

**Test.** `test_batch_waits_once_for_the_version_of_a_small_http_input` in `tests/cli/test_batch_versions.py`.
