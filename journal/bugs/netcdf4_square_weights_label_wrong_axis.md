# netcdf4_square_weights_label_wrong_axis

**Found by** a tester, a model, at ea5d24b. [A fix](netcdf4_variable_ignores_attribute_labels.md) left it.

**Symptom.** Uploaded square weights took `feature_names` for their models, and were matched by position.

**Cause.** `upload` does not know the side, and the columns were tried first.

**Fix.** It refuses such a variable until an option labels an axis.

**Test.** `test_attribute_of_a_square_variable_needs_its_side` in `tests/formats/test_netcdf4_attribute_labels.py`.
