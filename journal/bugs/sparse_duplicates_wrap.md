# Repeated entries of a sparse matrix wrapped around

**Found by** the client tester, a model.

**Symptom.** 200 int8 events of one code gave the score -280 in place of 1000.

**Cause.** SciPy sums the entries of a cell in their dtype, before any check of the range.

**Fix.** If a cell has several entries, they are summed in long double. `value_bits` still defaults to the dtype's, so such a sum
is refused until it is set.

**Same mistake.** CSR and CSC matrices, and float32. Repeated booleans are refused.

**Tests.** `test_repeated_sparse_entries_do_not_wrap` in `tests/formats/test_array_inputs.py`;
`test_repeated_sparse_entries_beyond_their_dtype` in `tests/formats/test_array_inputs.py`.
