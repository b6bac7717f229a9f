# resume_adopts_misread_weights

**Found by** the tester of batches, a model.

**How it showed.** A rerun that added `--as-float` adopted the job that had read the weights `1,3` as two columns, although a first run refuses them. Separately, a rerun uploaded a cohort named `HER2+` again.

**Cause.** `as_float` changes how weights are read, and was not in their key. A matrix's name was cut at its first `+`.

**Fix.** `as_float` is part of the weights' key, so changing it repeats the unfinished jobs. Only the final variant suffix is cut. `listed_columns` needs no key: it decides only whether a text column is refused.

**Test.** `tests/cli/test_batch_versions.py`: `test_rerun_with_as_float_reads_the_weights_again`, `test_rerun_adopts_a_matrix_with_a_plus_in_its_name`.
