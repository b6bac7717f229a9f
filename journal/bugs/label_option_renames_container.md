# label_option_renames_container

**Found by** a tester, a model, at 1455afa.

**Symptom.** A list in `column_names` or `row_ids` replaced the labels of an HDF5, Zarr or `.npz` file that had them in another order. Every score was wrong, or another patient's.

**Cause.** With such an option, the container's own labels were not read.

**Fix.** The option is refused if the coordinate, or a vector beside the matrix with a name such as `feature_names` or `patient_id`, holds its labels only in another order. That costs one read of those vectors.
Vectors of other names and groups are not compared, because they may be rankings. An option with other labels still replaces the container's.

**Test.** `test_option_does_not_permute_the_labels_of_a_container` in `tests/client/test_ambiguous_labels.py`. `test_option_does_not_permute_labels_of_an_unusual_name` is a strict xfail.
