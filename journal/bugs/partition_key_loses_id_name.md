# partition_key_loses_id_name

**Found by** a tester, a model, at 78df4f1.

**Symptom.** Parts without a header under `patient_id=P0` gave outputs with the ID column `id`.

**Cause.** [A fix](id_column_skips_headerless_checks.md) marked text without a header by an empty `row_id_name`.

**Fix.** The labels have the field `is_headerless`.

**Test.** `test_partition_key_names_the_ids_of_headerless_parts` in `tests/client/test_matching.py`.
