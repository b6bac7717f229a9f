# `error_bound` omitted the parsing of decimal text

**Found by** the scores tester, a model.

**Symptom.** The difference of two timestamps in a CSV was off by 2.25e-7, with an `error_bound` of 1.4e-9 and a tolerance of 1e-7.

**Cause.** Text that was read as floats always counted as exact, so the bound left out the parsing error of the features' centres.

**Fix.** The parser reports an error unless each float provably equals its text. That covers weights too.

The same mistake had a second place: exactness came from a cohort's first rows, although a later row may have more digits. It is now stored
with the uploaded matrix's scales. A matrix of an earlier release lacks the field, and counts as inexact.

**Test.** `tests/formats/test_parsing_errors.py`, and `test_bound_covers_the_parsing_of_text` in `tests/client/test_recomputation.py`.
