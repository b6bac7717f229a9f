# codes_under_selection_name_ignored

**Found by** a tester, a model, at 8e9fecd. **Open.**

**Symptom.** An `.npz` lists integer codes as `input_features` or `lab_items`. Weights in another order are matched by position, as in 0.2.0.

**Cause.** `_SELECTION_NAME_PATTERN` drops the vector unread, because such names also hold argsorts and indexes into a wider matrix.

**Fix.** No fix was completed.

**Test.** An expected failure in `tests/client/test_coordinate_matching.py`.
