# zarr_edited_units_refused

**Found by** a tester, a model, at 341b95e. [A fix](http_zarr_replaced_after_open_keeps_old_labels.md) caused it.

**Symptom.** A store was refused after its `units` were edited without a new consolidation.

**Cause.** Every list of text was compared.

**Fix.** `units` is omitted.

**Test.** `test_array_with_edited_units_is_read` in `tests/formats/test_remote_versions.py`.
