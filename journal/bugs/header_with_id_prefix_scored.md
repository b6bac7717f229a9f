# header_with_id_prefix_scored

**Found by** a tester, a model, at 262540e. [A fix](first_id_with_suffix_refused.md) caused it.

**Symptom.** The header `S1_patient,48,50` above the IDs `S000`, `S001` was scored as a patient.

**Cause.** Any suffix after the pattern of the second ID ruled out a header.

**Fix.** A suffix with an ID's word, or a first cell with the name of a hash, does not.

**Test.** `test_header_that_starts_like_a_row_id_is_refused` in `tests/client/test_ambiguous_labels.py`.
