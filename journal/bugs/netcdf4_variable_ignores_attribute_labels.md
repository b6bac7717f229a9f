# netcdf4_variable_ignores_attribute_labels

**Found by** a tester, a model, as a lead. **Open in part.**

**Symptom.** An open netCDF4 variable had no labels, although its file, opened by path, took them from the text attribute `feature_names`.

**Cause.** Its reader looked for labels only in variables.

**Fix.** Unlabelled features take the innermost attribute of distinct text that has their count and a name such as `feature_names`, `variables` or `covariate_ids`.

**Open.** Text under another name, such as `analytes`, is still ignored, and is used if the file is opened by path.

**Test.** `tests/formats/test_netcdf4_attribute_labels.py`, with an expected failure for another name.
