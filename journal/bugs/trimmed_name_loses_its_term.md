# A name with a trailing space lost its term

**Found by** the tester of scores, a model.

**Symptom.** `"bmi "` in a Parquet cohort did not match the same name in CSV weights. With both `missing_` options, 298 of 300
probabilities were wrong, by up to 0.978.

**Cause.** The text reader trims its cells, and typed tables do not. Nothing compared the names that only one side has.

**Fix.** Every matched axis holds its names as text would keep them (`normalize_name`), so this pair is scored. Outputs keep their
labels as written. Other near spellings are refused: see [one description of an input](../input-description.md).

**Same mistake.** A line break within a name, which text reads as LF.

**Cost.** Two features that differ only in outer white space are now duplicates, as they were in CSV.

**Tests.** `test_outcome_does_not_depend_on_the_source` in `tests/client/test_source_equivalence.py`;
`test_cohorts_that_pad_a_name_differently_share_its_weight` in `tests/client/test_absent_names.py`.
