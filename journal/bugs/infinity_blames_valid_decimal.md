# A text cell with `Inf` is reported as another, valid decimal

**Found by** a tester, a model, on 0.5.0. It is in 0.4.0 too.

**Symptom.** With `--as-float`, the error said that 30.25 is not a whole number.

**Cause.** The scan for decimals ended at the infinity, so the file was read as integers. That read converted the block before its infinite cells.

**Fix.** An infinite cell is converted first.

**Test.** `test_infinity_is_not_blamed_on_another_decimal` in `tests/client/test_absent_names.py`.
