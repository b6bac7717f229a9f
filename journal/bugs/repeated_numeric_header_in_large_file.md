# repeated_numeric_header_in_large_file

**Found by** a tester, a model, at 78df4f1.

**Symptom.** A second header `2016,...,2023` among 20,000 rows without row IDs became a patient.

**Cause.** [A fix](repeated_numeric_header_scored.md) counted only names that no other row of the segment holds.

**Fix.** The line is also refused if it has 4 names of at least 3 characters, no other row holds half of them, and their frequencies predict fewer
than 1e-9 such rows. None of 459 generated files changed, of which 172 are accepted with a real row that equals the header.

**Cost.** A real row of that kind needs a column of row IDs.

**Test.** `test_repeated_numeric_header_is_refused_in_a_large_file` in `tests/client/test_ambiguous_labels.py`.
