# data_array_ignores_attribute_labels

**Found by** a tester, a model, at ea5d24b, as a lead. **Open.**

**Symptom.** An xarray `DataArray` whose only labels are the attribute `feature_names` is matched by position.

**Cause.** Only its coordinates label it.

**Fix.** None gives correct scores for every input. Labelling the features with the attribute was tried. It corrected the symptom, and gave wrong scores for `array[:, [2, 0, 3, 1]]` with weights in that order, which is correct by position.
xarray keeps the attribute when it reorders columns, so that object is `identical` to a new array of those values with current names, and needs other scores. A refusal would apply to both.

**Test.** `test_attribute_labels_the_features_of_a_data_array` in `tests/formats/test_netcdf4_attribute_labels.py`, a strict xfail.
