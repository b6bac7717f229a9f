# headerless_cohort_with_other_first_id_refused

**Found by** a tester, a model, at 78df4f1.

**Symptom.** Text without a header whose first ID was `BER-0417`, above `MUC-0000`, was refused beside weights with numeric row IDs.

**Cause.** [A fix](id_column_skips_headerless_checks.md) took any first ID with other letters than 20 others for a column's name.

**Fix.** That ID must name a hash, such as `md5`, or have a word such as `mrn` and another sequence of letters, digits and separators.

**Cost.** A numeric header that starts with `id2` or `visit_1`, above `P0001`, is scored as at c15d9a6.

**Test.** `test_first_id_of_another_site_is_no_header` in `tests/client/test_matching.py`.
