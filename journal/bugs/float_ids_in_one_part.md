# float_ids_in_one_part

**Found by** a tester, a model. One part had the IDs 11 and 25, and the next `37.0` and `49.0`.

**Cause.** Each part formatted its IDs alone.

**Fix.** The directory is refused, in Parquet and in text. Dropping `.0` was rejected: a double may have lost digits, and `250.0` is a valid code.

**Test.** tests/formats/test_partitions.py::test_ids_of_two_types_are_refused.
