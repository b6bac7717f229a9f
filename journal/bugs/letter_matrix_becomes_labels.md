# letter_matrix_becomes_labels

**Found by** the second files tester, a model. A matrix of allele calls became the row IDs. A regression of character_array_names_ignored.

**Cause.** Each matrix of single characters was joined into strings.

**Fix.** Only characters may use its second dimension, which is also xarray's rule. Without dimensions it needs an ID's name.

**Test.** tests/formats/test_coordinates.py::test_matrix_of_letters_holds_no_labels.
