# zarr_rewritten_labels_with_statistic_name

**Found by** a tester, a model, at c209362. [A fix](zarr_edited_units_refused.md) caused it.

**Symptom.** An open Zarr array kept old labels named `feature_ranking` after a rewrite.

**Cause.** The comparison omitted every name with `rank` or `unit`, although such attributes can label an axis.

**Fix.** It omits only `units`.

**Test.** `test_rewritten_labels_under_the_name_of_a_statistic_are_refused` in `tests/formats/test_remote_versions.py`.
