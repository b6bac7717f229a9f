# zarr_grown_array_drops_group_labels

**Found by** a tester, a model, at e00345f.

**Symptom.** A writer appended a column to an open Zarr array, and its name to the group's `feature_names`. The array was then matched by position.

**Cause.** The group is opened again, and the array keeps its cached shape, so the names fitted no axis.

**Fix.** An array is refused if an axis without labels has grown, and has labels at its current length.

**Cost.** Such an array's group is read twice. One that would only have lost its row IDs is refused too.

**Test.** `test_grown_array_is_refused_only_if_it_would_lose_the_labels_of_its_group` in `tests/formats/test_remote_versions.py`.
