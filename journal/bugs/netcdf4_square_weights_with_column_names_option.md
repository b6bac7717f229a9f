# netcdf4_square_weights_with_column_names_option

**Found by** a tester, a model, at c209362. [A fix](netcdf4_square_weights_with_model_names.md) left it.

**Symptom.** Square weights that were uploaded with `column_names` lost their `feature_names`.

**Cause.** An option for either axis skipped the attribute.

**Fix.** Only `row_ids` does so.

**Test.** `test_option_of_model_names_does_not_hide_the_attribute_of_square_weights` in `tests/formats/test_netcdf4_attribute_labels.py`.
