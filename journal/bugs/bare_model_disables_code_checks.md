# A model without names disables a long table's code checks

**Found by** a tester, a model, on 0.5.0. It is in 0.4.0 too, and the repair of an earlier fix reopened it.

**Symptom.** With a `.npy` among the models, the rows of `e119` beside `E119` counted as 0 for every other model.

**Cause.** The check asked which columns are used, and a bare model uses all of them.

**Fix.** A bare model uses no code of a long table, since codes have no positions. The same set of names then decides which values are read and which codes are checked.

**A first fix** changed only the check. Beside a bare model, an unlisted value could then still [set the decimal mark](unlisted_code_sets_decimal_mark.md).

**Tests.** `test_bare_model_lists_no_code` in `tests/client/test_absent_names.py`; `test_bare_model_lists_no_code_of_a_stored_long_table` and `test_bare_model_uses_no_code_of_a_long_table` there.
