# stored_matrix_ignores_reordered_option

**Found by** a tester, a model, at 1455afa. **Open.**

**Symptom.** `multiply` of a labelled `Matrix` and bare weights ignores `column_names` in another order, so scores are wrong for a user who expects that order.

**Cause.** [The check](reordered_column_names_ignored.md) runs when a source is opened, and a `Matrix` never is.

**Fix.** None was tried.

**Test.** `test_reordered_labels_of_a_stored_matrix_are_refused` in `tests/client/test_ambiguous_labels.py`, a strict xfail.
