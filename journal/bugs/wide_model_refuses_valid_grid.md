# wide_model_refuses_valid_grid

**Found by** a tester, a model, at 8e9fecd. **Open.**

**Symptom.** A grid is refused for its tolerance although each pair passes alone. One model was within two bits of the limit, and the other had 1,000 columns.

**Cause.** `_group_left_factors` sizes a cohort's sample by the widest model, so more rows get the looser bound.

**Fix.** None was tried. A sample for each width would read the cohort again.

**Test.** An expected failure in `tests/cluster/test_submission_refusals.py`.
