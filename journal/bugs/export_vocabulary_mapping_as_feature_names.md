# export_vocabulary_mapping_as_feature_names

**Found by** a tester, a model, at 1cb4d04.

**Symptom.** `export_weights(feature_names=vectorizer.vocabulary_)` named the rows in the order of the dict's keys.

**Cause.** [A fix](vocabulary_mapping_as_column_names.md) covered only `column_names` and `row_ids`.

**Fix.** Their check, which refuses any mapping or set, also covers `feature_names`.

**Open.** A set of several `partition_columns` has an arbitrary order beside weights without names. Its refusal was undone:
the reader does not know the weights, and a set scores correctly with named ones.

**Test.** `test_feature_names_must_be_ordered` in `tests/client/test_export.py`.
`test_set_of_partition_columns_is_not_matched_by_position` in `tests/client/test_matching.py` is expected to fail.
