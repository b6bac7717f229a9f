# resumed_batch_keeps_zeroed_columns

**Found by** a tester, a model, at 81bf8f5.

**How it showed.** With `missing_weights="zero"`, a cohort with both names and codes, and models that list codes, a model gained a feature. A rerun or a later part adopted the stored cohort, in which that column was 0. Every score lacked the term, with exit status 0.

**Cause.** The variant in the matrix's name hashed which column names the models list. The reader also resolves the other coordinates, so the variant did not change with the zeroed columns.

**Fix.** The variant hashes the unused names, computed by the reader's own functions. Such a cohort is now uploaded again. `_READER_VERSION` had already been incremented for 0.3.3.

**Test.** `tests/cli/test_batch_versions.py`: `test_stored_cohort_is_not_adopted_after_a_model_adds_a_code`.
