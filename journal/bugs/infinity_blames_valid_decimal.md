# A text cell with `Inf` is reported as another, valid decimal

**Found by** a tester, a model, on 0.5.0. It is in 0.4.0 too.

**Symptom.** With `--as-float`, the error said that 30.25 is not a whole number.

**Cause.** The scan for decimals ended at the infinity, so the file was read as integers. That read converted the block before its infinite cells.

**Fix.** With `as_float`, the error of an input's read as floats replaces a later "not a whole number". A first fix converted infinite text cells first, which missed Parquet, and any cell beyond the first block.

**Tests.** `test_infinity_is_not_blamed_on_another_decimal` in `tests/client/test_absent_names.py`; `test_invalid_float_is_not_blamed_on_a_valid_decimal` in `tests/cli/test_batch_sources.py`.
