# moved_intercept_label_refused

**Found by** a tester, a model, at 1455afa. **Open.** [A fix](reordered_column_names_ignored.md) caused it.

**Symptom.** `row_ids` that differ from the weights' own only in the intercept's position are refused.

**Cause.** The orders are compared before the intercept is removed.

**Fix.** None was tried. The earlier fix stays, because its bug gave wrong scores.

**Test.** `test_row_ids_may_move_the_intercept` in `tests/client/test_ambiguous_labels.py`, a strict xfail.
