# repeated_numeric_header_scored

**Found by** a tester, a model, at 1cb4d04.

**Symptom.** In text without row IDs, a second header `250,401,428` became a patient.

**Cause.** Lines were compared with the header only if there was an ID column.

**Fix.** A later line that equals a numeric header is refused, if the names that no other row of its segment holds have 6 characters in total.

**Cost.** A real row of that kind needs a column of row IDs.

**Open.** Any other repeated header, such as `7,3`, equals a row too often by chance. So does one directly below the header, as in `np.arange`.

**Test.** `test_repeated_numeric_header_is_refused` in `tests/formats/test_text_shapes.py`. `test_repeated_header_of_short_numbers_is_refused` is expected to fail.
