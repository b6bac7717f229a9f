# netcdf4_square_weights_with_model_names

**Found by** a tester, a model, at 341b95e. [A fix](netcdf4_square_weights_label_wrong_axis.md) left it.

**Symptom.** Uploaded square weights with a `model` coordinate lost their `feature_names`.

**Cause.** Labels on either axis skipped the attribute.

**Fix.** They do so only if they equal it.

**Test.** `test_model_names_do_not_hide_the_attribute_of_square_weights` in `tests/formats/test_netcdf4_attribute_labels.py`.
