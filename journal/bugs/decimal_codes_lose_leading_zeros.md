# Codes that lost their leading zeros score 0 if another ends in a zero

**Found by** a tester, a model, on 0.5.0. It is in 0.4.0 too, and the repair of an earlier fix reopened it.

**Symptom.** A DECIMAL(5,2) column made `8.45` of `008.45` and kept `250.10`. The weight of `008.45` was silently left out.

**Cause.** One kept zero of either kind counted as proof that none of the other kind was lost.

**Fix.** Leading and trailing zeros have separate evidence, and codes are compared without both. The same column also adds zeros, as in `401.90` for `401.9`. So an axis whose codes all have one number of decimals is suspect too, unless the other axis is also like that.

**Test.** `test_one_kind_of_zero_proves_nothing_about_the_other` in `tests/client/test_absent_names.py`.
