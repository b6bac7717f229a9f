# zarr_rewritten_labels_longer_or_integer

**Found by** a tester, a model, at 1cb4d04.

**Symptom.** An open Zarr array's store was rewritten with one more patient in its first row, and each ID got its neighbour's score. So it went with one more feature, and with reordered integer IDs that `row_ids` selected.

**Cause.** A stored attribute was compared with the cached one only if it held text and had a length of the cached shape.

**Fix.** It may also have a length of the stored shape, and must start with the cached labels, so an append still passes. An attribute that an option selects is compared whatever it holds.

**Cost.** An array is also refused if, since it was opened, it grew and another list of text of that axis changed.

**Test.** `test_labels_of_a_grown_array_*` and `test_rewritten_integers_*` in `tests/formats/test_remote_versions.py`.
