# open_zarr_array_denied_labels_dropped

**Found by** a tester, a model, at 81bf8f5. **Open in part.**

**Symptom.** An open Zarr array was matched with named weights by position if its server denied a listing or a member of its group.

**Cause.** One denial discarded all members, and the attributes of the groups. A denied coordinate counted as absent.

**Fix.** After a denial, each member is opened separately. A denied coordinate is refused if it is listed, or if the server reports another key as absent: without the right to list,
S3 denies absent keys too. An array without feature labels is refused if its group has neither a listing nor consolidated metadata, or denies a member such as `feature_names`.
`multiply` and a batch still accept it if the other side has no labels. In 160 combinations of a labelled store and a denial, over HTTP and S3, 107 silently lost the labels before, and none does now.

**Cost.** An unlisted array that really has no labels gets the same responses. It now needs `match_by_position` beside a labelled or another unlisted input, and `column_names=False` in `upload`.

**Open.** Refusing these would also refuse ordinary stores:

- A denied vector that the array does not declare, under a name such as `analytes`, looks like an unrelated member.
- `upload` accepts unlisted weights with model names, which look like named features without row IDs.

**Test.** `tests/client/test_denied_zarr_labels.py`, with an expected failure for each open case.
