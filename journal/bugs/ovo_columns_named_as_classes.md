# One-versus-one outputs were named as classes

**Found by** the scores tester, a model.

**Symptom.** The three outputs of a linear `SVC` with `decision_function_shape="ovo"` were named after the three classes, and
`score_virginica` was lowest for virginica.

**Cause.** Equal counts of outputs and classes were taken to mean one output for each class. Three classes have three pairs.

**Fix.** If the last fitted step is pairwise, the columns are `<name>_<a>_vs_<b>`, also for `NuSVC` and within a Pipeline. Indexes would not
do: with the classes 0, 1 and 2 they are the same names. So the columns for four or more classes are renamed too.

**Test.** `test_pairwise_outputs_are_named_after_both_classes` in `tests/client/test_export.py`, which also checks each sign.
