# One more model recomputed every output of a frame

**Found by** a tester, a model, on 0.4.0.

**Symptom.** With `missing_weights`, a model that listed a further column made a rerun compute 4 products for 1.

**Cause.** A source in memory is hashed as it is read, with 0 in the columns that no model lists.

**Fix.** Each listed column has its own digest, and an output's key has only those of its model. Hashing the unlisted columns too is no option: they may hold anything.

**Limit.** The key covers all listed columns, as before, if float64 may hide a change: for values from 2^53, and for inexact ones with `features_fractional_bits`.

**Cost.** About 9 ns a value for each of the two hashes. A batch of a frame of 60,000 x 300 took 3.5 CPU-seconds for 2.7, before tiles halved that cost. A rerun after a change of one column shows workers which models list it, and no longer whether a new model lists a further one.

**Tests.** `test_model_that_lists_another_column_recomputes_no_output_of_a_frame` and the next in `tests/cli/test_batch_reruns.py`.
