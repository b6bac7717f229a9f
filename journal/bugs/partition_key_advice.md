# partition_key_advice

**Found by** a tester, a model. A model that used a partition key was told to use the same names in both.

**Cause.** The alignment does not know that the features were a directory.

**Fix.** Both errors for a weight without a feature name `partition_columns`.

**Test.** tests/client/test_label_evidence.py::test_weight_of_a_partition_key_names_the_option.
