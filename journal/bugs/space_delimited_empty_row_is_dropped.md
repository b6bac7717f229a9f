# A space-delimited row of missing values was dropped

**Found by** the client tester, a model.

**Symptom.** 3 patients without IDs got 2 scores, so later ones moved.

**Cause.** The parser merges spaces, so the row looked like a blank line.

**Fix.** A line of exactly as many spaces as a row has delimiters is a row of empty cells.

**Same mistake.** The final missing values of a single column are blank lines. That is [undecidable](known_k8_to_k17.md), unless
`fill_missing` is set.

**Tests.** `test_space_delimited_row_of_missing_values_is_a_row` in `tests/formats/test_headers.py`.
