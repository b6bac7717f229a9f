# data_array_ignores_attribute_labels

**Found by** a tester, a model, at ea5d24b, as a lead. **Open.**

**Symptom.** An xarray `DataArray` whose only labels are the attribute `feature_names` is matched by position.

**Cause.** Only its coordinates label it.

**Fix.** None was tried. xarray keeps attributes when it reorders columns, so using them could give wrong scores too.

**Test.** `test_attribute_labels_the_features_of_a_data_array` in `tests/formats/test_netcdf4_attribute_labels.py`, a strict xfail.
