# wide_model_refuses_valid_grid

**Found by** a tester, a model, at 8e9fecd.

**Symptom.** A grid was refused for its tolerance although each pair passed alone. One model was within two bits of the limit, and the other had 1,000 columns.

**Cause.** `_group_left_factors` sizes a cohort's sample by the widest model, so more rows got the looser bound.

**Fix.** Pairs that are refused with a smaller sample than they have alone are checked again, without the others. That repeats until a pass accepts no pair.
A pair that the first pass accepts is checked as before.

**Limit.** In a batch, a pair can stay refused if two wider models share its cohort and the narrower of those really misses the tolerance. A pass for every width could outlast the client's timeout.

**Cost.** Such a refusal reads the sample again. With 30,000 x 2,000 features and models of 2 and 500 columns, one refusal took 1.5 s and one acceptance 1.0 s, on two busy cores.

**Tests.** `test_grid_is_accepted_if_each_pair_is` in `tests/cluster/test_submission_refusals.py`, and `tests/api/test_grid_tolerance.py`.
Its last test is a strict xfail for the limit, with models of 2, 500 and 1,000 columns.
