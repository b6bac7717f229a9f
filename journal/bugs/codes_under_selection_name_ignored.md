# codes_under_selection_name_ignored

**Found by** a tester, a model, at 8e9fecd. **Open.**

**Symptom.** An `.npz` lists integer codes as `input_features` or `lab_items`. Weights in another order are matched by position, as in 0.2.0.

**Cause.** `_SELECTION_NAME_PATTERN` drops the vector unread, because such names also hold argsorts and indexes into a wider matrix.

**Fix.** An attempt read such a vector as labels if its values exceed the count of features. It aligned the codes, and broke three inputs that are right today. `selected_features` that index
a wider matrix were refused beside named columns or named weights, and beside the same indexes as ranked `top_features` they gave wrong scores. It was not kept. A rule for one name on both sides was not tried.

**Test.** An expected failure in `tests/client/test_coordinate_matching.py`.
