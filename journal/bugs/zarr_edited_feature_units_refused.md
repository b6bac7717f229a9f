# zarr_edited_feature_units_refused

**Found by** a tester, a model, at 1cb4d04. **Open.** A fix of wrong scores caused it.

**Symptom.** An open Zarr array is refused as rewritten after another handle edits an attribute such as `feature_units`. Opening it again, as the error says, is enough.

**Cause.** Any list of text with the length of an axis may be labels, unless its name is `units`.

**Fix.** Exempting more names [gave wrong scores](zarr_rewritten_labels_with_statistic_name.md), so the refusal stays.

**Test.** `test_array_with_edited_units_is_read[feature_units]` in `tests/formats/test_remote_versions.py`, a strict xfail.
