# A dry run passed a batch whose headers decide its refusal

**Found by** a tester, a model, on 0.4.0.

**Symptom.** For a cohort with an unused column `mrn`, the dry run exited with 0, and the real run refused every output.

**Cause.** The estimate never checked a pair's labels, and an input's refusals were recorded only after a whole pass.

**Fix.** The estimate uses the real run's `check_pair`, and the refusals of a header count from its first read.

**Same mistake.** Names that differ, and cohorts in several orders beside weights without names.

**Tests.** `test_dry_run_has_the_refusals_that_the_headers_decide` in `tests/cli/test_batch_sources.py`.
