# feature_codes_in_container_ignored

**Found by** a tester, a model, at 81bf8f5. **Open in part.**

**Symptom.** Two files hold the same integer codes under one name, in two orders. `multiply` matched them by position if the codes were an attribute, if a matrix was square,
or if the name was not in privmm's patterns, like `itemid`.

**Cause.** Only vectors with the name of a selection were compared, and none beside a square matrix.

**Fix.** Each vector or attribute of distinct whole numbers along the features' axis is compared, also for an open netCDF4 variable. Two orders are refused. None becomes a label,
for the reasons in `codes_under_selection_name_ignored`. Of 1,400 random pairs of inputs, 159 went from wrong scores to a refusal, and all 701 that were right stayed right.
The 329 that stayed wrong shared no vector of names or large codes.

**Cost.** Every numeric vector of that length is read. One that is corrupt or denied is skipped, but a transient failure of a request is an error.
Two rankings of the same codes under one name need `match_by_position`.

**Open.** As for `codes_under_selection_name_ignored`: `upload` keeps no such vector, and codes up to the count of features need a name such as `feature_ids`. Skipped vectors are not compared.

**Test.** `tests/client/test_container_codes.py`, with an expected failure for `upload`.
