# zarr_array_by_own_url_denied_group

**Found by** a tester, a model, at 81bf8f5. **Open in part.**

**Symptom.** `zarr.open_array(".../north.zarr/X")` was matched with named weights by position if the server denied everything outside `X/`.

**Cause.** A denied parent counted as absent, so the array counted as standalone.

**Fix.** If the parent is denied and an ancestor's name ends in `.zarr`, the array is read as a member of that ancestor.

**Cost.** That of `open_zarr_array_denied_labels_dropped`, for such an array without feature labels. The parent of a standalone array is probed twice.

**Open.** A denied group with no `.zarr` in its path gets the same responses as the directory of a standalone array, and is ignored. So is a denied group above a readable one.
Applying the fix to the outermost readable group was tried. With everything outside `a.zarr/site` denied, it refused `a.zarr/site/x` whose labels are in `a.zarr`.
It also refused that array in a store without labels, beside named weights in the same order, which scores correctly. The two stores differ only in denied files.

**Test.** `test_array_opened_by_its_url_is_refused_if_its_group_is_denied` in `tests/client/test_denied_zarr_labels.py`, with expected failures for a group without the suffix and for an outer group.
