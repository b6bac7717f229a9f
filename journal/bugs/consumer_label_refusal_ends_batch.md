# One cohort's ambiguous row IDs ended a consumer batch

**Found by** a tester, a model, on 0.4.0.

**Symptom.** `product.job.get_labels()` raised for one of five cohorts, and none was delivered.

**Cause.** The read of the labels was recorded as the product's error, and their refusal was not. So it counted as the consumer's own.

**Fix.** The base class of a consumer's jobs records both, which covers `save` and packs.

**Tests.** `test_refusal_of_the_row_ids_fails_only_its_product` in `tests/cli/test_batch_consumers.py`.
