# A model without names disables a long table's code checks

**Found by** a tester, a model, on 0.5.0. It is in 0.4.0 too, and the repair of an earlier fix reopened it.

**Symptom.** With a `.npy` among the models, the rows of `e119` beside `E119` counted as 0 for every other model.

**Cause.** The check asked which columns are used, and a bare model uses all of them.

**Fix.** `UsedColumns.is_listed` answers which names a model lists, and the check asks that.

**Test.** `test_bare_model_lists_no_code` in `tests/client/test_absent_names.py`.
