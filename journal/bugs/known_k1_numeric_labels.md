# known_k1_numeric_labels

**Found by** the project's own review, by a model. The header `7,3` became a patient, and weights' IDs `7, 3` under `concept` became a model.

**Cause.** No pattern matched short numbers, and unnamed features met any weights by position.

**Fix.** Weights with column names whose first column holds distinct whole numbers, or codes, do not meet unnamed features until `id_column` is set.
The evidence is stored in the labels, so it covers frames, Parquet and stored matrices. It costs that option for a small integer table such as
`risk,cost / 5,1 / 25,0`. A first line of features is refused if it differs in kind from the others. Headerless text does not meet weights whose IDs
are positions in another order. `icd9`, `icd10` and `covariate` name IDs, and a repeated header is refused.

**Open:** `7,3 / 1,0 / 2,5 / 4,1` against an array. `numpy.savetxt(path, [[7, 3], [1, 0], [2, 5], [4, 1]], "%d", ",")` and `DataFrame([[1, 0], [2, 5],
[4, 1]], columns=[7, 3]).to_csv(index=False)` write the same bytes, so any refusal hits plain matrices. The same holds for a second header row of such
numbers, for short IDs in weights without a header, and for a single line such as `1,3`.

**Test.** tests/client/test_label_evidence.py and test_text_shapes.py::test_ambiguous_first_line_needs_header.
test_header_of_small_numbers_is_not_a_row is expected to fail.
