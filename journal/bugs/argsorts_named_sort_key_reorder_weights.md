# argsorts_named_sort_key_reorder_weights

**Found by** a tester, a model, at e594d40.

**Symptom.** Two `.npz` files in one feature order hold different argsorts under one name, such as `sort_key`, `position` or `index_no`. The weights are reordered. Under `index` too, if one
vector is 0, 1, ... 0.2.0 and 0.3.1 were right.

**Cause.** [The earlier fix](argsorts_named_index_reorder_weights.md) decided by the vector's name, and trusted a counter beside a permutation of the same name.

**Fix.** Unsorted numbers up to the count of features, which their file does not attach to the axis, never reorder a whole model by themselves. The refusal names both vectors and the two meanings.

**Cost.** True labels with those bytes are refused too, even as `feature_id`, until `column_names` and `row_ids` name them. 0.3.2 aligned them, and 0.2.0 gave wrong scores.
On 2002 generated pairs, this fix changed only these outcomes of e594d40:

| Pairs | 0.2.0 | e594d40 | Now |
|---|---|---|---|
| 86 with argsorts | right | wrong | refused |
| 81 with such labels in two orders | wrong | right | refused |

**Unchanged.** Such a vector still counts as labels if it holds larger numbers, if it is a coordinate, or if the model lists only some features.
Such a model is refused by default, and is aligned by the argsorts only with `missing_weights='zero'`.

**Test.** `test_two_argsorts_of_one_name_are_refused`, and the two after it, in `tests/client/test_coordinate_matching.py`.
`test_argsorts_do_not_align_a_model_that_lists_only_some_features` is a strict xfail for that model.
