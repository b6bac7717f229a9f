# reordered_column_names_ignored

**Found by** a tester, a model, at 78df4f1.

**Symptom.** `column_names` in the order of a bare array of weights was ignored for a table with another order, so every score was wrong.

**Cause.** The option may list a source's own labels in any order, so that a batch can mix arrays and tables. That is safe only in a match by name.

**Fix.** `multiply` and a batch refuse another order in a match by position, also for the weights' `row_ids`. Of 72 generated pairs, only the 4 of that kind changed.

**Cost.** Such a pair needs `match_by_position` if the table's own order is right.

**Open.** `upload` followed by `submit`, because the stored labels do not record the option.

**Test.** `test_reordered_labels_are_not_matched_by_position` and `test_batch_checks_reordered_labels` in `tests/client/test_ambiguous_labels.py`.
`test_uploaded_reordered_labels_are_not_matched_by_position` is expected to fail.
