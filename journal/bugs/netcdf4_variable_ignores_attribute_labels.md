# netcdf4_variable_ignores_attribute_labels

**Found by** a tester, a model, as a lead. **Open in part.**

**Symptom.** An open netCDF4 variable had no labels, although its file, opened by path, took them from the text attribute `feature_names`.

**Cause.** Its reader looked for labels only in variables.

**Fix.** Unlabelled features take the innermost attribute of distinct text that has their count and a name such as `feature_names`, `variables` or `covariate_ids`.

**Open.** Text under another name, such as `analytes`, is still ignored, and is used if the file is opened by path. Two fixes were tried. Each corrected `analytes`, and broke variables that score correctly by position:

- With any attribute of distinct text, a variable of four features with four `authors`, or with `units=["mmHg", "a", "kg/m2", "mg/dL"]`, was refused beside named weights.
- With only an attribute that holds exactly the weights' names, a variable with `by_importance=["bmi", "sbp", "ldl", "age"]` got wrong scores. Only its name distinguishes that ranking from labels.

Conversely, that file gets wrong scores if it is opened by path, which takes the ranking for labels. Ignoring it there would also ignore `analytes`.

**Test.** `tests/formats/test_netcdf4_attribute_labels.py`, with expected failures for another name and for the ranking.
