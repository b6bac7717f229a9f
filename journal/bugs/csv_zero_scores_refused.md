# csv_zero_scores_refused

**Found by** the tester of the scoring fixes, a model. The fix of [error_bound_omits_text_parsing](error_bound_omits_text_parsing.md) caused it, and no release had it.

**How it showed.** A model such as `medications_2026 - medications_2025` was refused if most scores were equal, one was 0, and any other column had decimals.

**Cause.** One flag said that some cell of either file was not its float64, so every term got a parsing error. With no provable spread, a score of 0 allows none.

**Fix.** The converter also records whether every whole float came from a whole number, and whether every cell has at most 15 digits, so that its float's `repr` is the
text. The sum in fractions uses those true values, and only other terms add an error. Flags for each column were rejected: parts and alignment reorder columns.

Decimals that cancel to exactly 0 are still refused if the same file has a number of over 15 digits and the model has no provable spread. The error names a passing tolerance.

**Test.** The last two tests of `tests/client/test_recomputation.py`.
