# zarr_preallocated_array_loses_labels

**Found by** a tester, a model, at 1fdb7a5. **Open.**

**Symptom.** Open Zarr weights were matched by position after a writer resized them from 20 to 40 rows, and added one label to their group.

**Cause.** 21 labels fit neither shape, so [the array](zarr_grown_array_drops_group_labels.md) counts as unlabelled.

**Fix.** None was tried for this case. A wider refusal of grown arrays [refused correct ones](zarr_unlabeled_array_refused_during_append.md).

**Test.** `test_open_array_is_refused_if_its_labels_fill_*` in `tests/formats/test_remote_versions.py`, a strict xfail.
