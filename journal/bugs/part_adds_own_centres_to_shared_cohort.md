# A part added its own centres to another part's upload

**Found by** a tester, a model, on 0.4.0.

**Symptom.** A function with a `privmm_version` returned its rows in another order on each call. Part 1 succeeded with every score off by 0.96, and a bound of 1e-6.

**Cause.** Each run took the centres from a sample of its own read, and nothing stored or compared them.

**Fix.** The centres are stored with the matrix, and only those count. See [stored-centres](../stored-centres.md), also for the costs.

**Same mistake.** A rerun that adopted a job or a matrix. Scores that were recomputed from rows in another order, and offsets of a model whose columns had another order: both are now refused as changed inputs. A pack's column names are part of its key.

**Tests.** `test_part_shares_a_cohort_whatever_its_own_centres_are` and the next three in `tests/cli/test_batch_adoption.py`.
