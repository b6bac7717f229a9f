# partition_key_underscore_is_number

**Found by** the files tester, a model. The key `age=18_30` was scored as 1830.

**Cause.** `Decimal` drops underscores.

**Fix.** Such a value is text, and is refused.

**Test.** tests/formats/test_partitions.py::test_key_value_with_an_underscore_is_no_number.
