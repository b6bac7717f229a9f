# id_column_skips_headerless_checks

**Found by** a tester, a model, at 1cb4d04.

**Symptom.** Text with row IDs and no header met weights in the order `x3, x0, x2, x1` by position. The header `mrn_sha256,48,50` became a patient.

**Cause.** Both checks inferred a missing header from `may_hide_ids`, which an ID column or `id_column` clears.

**Fix.** The labels of text without a header have `is_headerless`, so the client and the coordinator refuse unsorted positions.
Numeric row IDs of weights are refused if the first line has an ID of another form than the others. The first version
refused 96 of 30,240 generated cases, all files of 2 or 3 rows with IDs such as `north-0, east-1`. Now that ID needs a word such as `mrn` or `md5`.
The second caused [a leak](first_row_values_change_sharings.md) and [refusals](headerless_cohort_with_other_first_id_refused.md), which are fixed.

**Cost.** Such text whose columns are in the weights' unsorted order needs `match_by_position`.

**Open.** A numeric header whose first cell does not stand out in that way, or that is read with `id_column=False`, is
[known_k1_numeric_labels](known_k1_numeric_labels.md).

**Test.** `test_id_column_does_not_skip_the_checks_of_headerless_text` and the next four in `tests/client/test_matching.py`.
`test_numeric_header_in_the_form_of_a_row_is_refused` is expected to fail.
