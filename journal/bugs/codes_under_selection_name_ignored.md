# codes_under_selection_name_ignored

**Found by** a tester, a model, at 8e9fecd. **Open in part.**

**Symptom.** An `.npz` lists integer codes as `input_features` or `lab_items`. Weights in another order are matched by position, as in 0.2.0.

**Cause.** `_SELECTION_NAME_PATTERN` drops the vector unread, because such names also hold argsorts and indexes into a wider matrix.

**Fix.** An attempt read such a vector as labels if its values exceed the count of features. It aligned the codes, and broke three inputs that are right today. `selected_features` that index
a wider matrix were refused beside named columns or named weights, and beside the same indexes as ranked `top_features` they gave wrong scores. It was not kept.

Now `multiply` and a batch refuse a match by position if both sides hold the same values in two orders under one such name, and a value exceeds the count of features. Aligning them instead
would misread two rankings of the same indexes. The vector is never a label, so those three inputs are read as before. The cost: two such rankings need `match_by_position`.

**Open.**

- A matrix from `upload` does not keep the vector. That needs a new stored field, or a digest of row labels, with which the HTTP API would refuse such weights beside named features.
- Codes up to the count of features have the bytes of two argsorts named `top_features`, which are right by position.
- The other side has the codes under another name, or in a table.

**Test.** `test_codes_under_the_name_of_a_selection_in_two_orders_are_refused` in `tests/client/test_coordinate_matching.py`, with expected failures for the first two open cases. It replaces an
expected failure that demanded an alignment. `test_batch_refuses_only_the_model_whose_selection_has_another_order` in `tests/cli/test_labels.py`.
