# partition_key_skips_numeric_header_check

**Found by** a tester, a model, at 78df4f1.

**Symptom.** Parts under `patient_id=P00` with the header `48,50,4080,21001` were matched by position, and each header was scored as a row.

**Cause.** A key that holds the row IDs clears `may_hide_ids`, and the parts have no ID cell that shows a header.

**Open.** Setting `may_hide_header` for all such parts refused those that have no header, beside weights with the row IDs `1,2,3` or with codes in the
columns' order. Both scored correctly. Set `header=True`.

**Test.** `test_numeric_header_under_a_partition_key_is_refused` in `tests/client/test_ambiguous_labels.py` is expected to fail.
