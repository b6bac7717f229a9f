# export_vocabulary_mapping_as_feature_names

**Found by** a tester, a model, at 1cb4d04.

**Symptom.** `export_weights(feature_names=vectorizer.vocabulary_)` named the rows in the order of the dict's keys.

**Cause.** [A fix](vocabulary_mapping_as_column_names.md) covered only `column_names` and `row_ids`.

**Fix.** Their check, which refuses any mapping or set, also covers `feature_names`, and `partition_columns` with several keys.

**Test.** `test_feature_names_must_be_ordered` in `tests/client/test_export.py`, and `test_partition_columns_must_be_ordered` in `tests/formats/test_partitions.py`.
