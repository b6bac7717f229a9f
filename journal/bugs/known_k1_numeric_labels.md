# known_k1_numeric_labels

**Found by** the project's own review, by a model. The header `7,3` became a patient, and weights' IDs `7, 3` under `concept` became a model.

**Cause.** No pattern matched short numbers, and unnamed features met any weights by position.

**Fix.** Weights with column names and a column of distinct whole numbers, or codes, that looks like IDs do not meet unnamed features until `id_column` is set.
The evidence is stored in the labels, so it covers frames, Parquet and stored matrices. The first version refused any such first column, even in
`risk,cost / 5,1 / 25,0`, and missed `risk,concept`, as the tester of the format fixes, a model, saw. Now the column needs a name such as `concept`, in
any position, or it is first and differs in kind from the second: whole beside fractions, codes beside small numbers, or 8 distinct ones beside
repeats or negative numbers. A first line of features is refused if it differs in kind from the others. Headerless text does not meet weights whose IDs
are positions in another order. `icd9`, `icd10` and `covariate` name IDs, and a repeated header is refused.

**Open:** `7,3 / 1,0 / 2,5 / 4,1` against an array. `numpy.savetxt(path, [[7, 3], [1, 0], [2, 5], [4, 1]], "%d", ",")` and `DataFrame([[1, 0], [2, 5],
[4, 1]], columns=[7, 3]).to_csv(index=False)` write the same bytes, so any refusal hits plain matrices. The same holds for a second header row of such
numbers, for numeric IDs in weights without such evidence, and for a single line such as `1,3`.

For the weights, these pairs were run and give the same bytes:

- `Series({7: 10, 3: 1}).to_csv(sep=";", header=False)` and `numpy.savetxt(path, [[7, 10], [3, 1]], "%d", ";")`
- `Series({7: 10, 3: 1}, name="risk").rename_axis("dx").to_csv()` and the two models of `DataFrame({"dx": [7, 3], "risk": [10, 1]}).to_csv(index=False)`

**Test.** tests/client/test_label_evidence.py and test_text_shapes.py::test_ambiguous_first_line_needs_header.
test_header_of_small_numbers_is_not_a_row and test_numeric_ids_without_a_known_name_are_not_a_model are expected to fail.
