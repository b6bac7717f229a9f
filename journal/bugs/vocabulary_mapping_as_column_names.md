# vocabulary_mapping_as_column_names

**Found by** the scores tester, a model. `column_names=vectorizer.vocabulary_` named the columns in the order of the dict's keys.

**Cause.** Only sets were refused.

**Fix.** Mappings and labels of two dimensions are refused, in `column_names` and `row_ids`. `features_options` passes a mapping on unchanged.

**Test.** tests/formats/test_container_labels.py::test_labels_must_be_a_flat_sequence.
