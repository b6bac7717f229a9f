# first_weight_taken_for_header

**Found by** the scores tester, a model. The first row `term,-1.25` of weights without a header was dropped, and `term` got the weight 0.

**Cause.** Any first row that began with an ID's name was a header.

**Fix.** In weights and in a `fill_missing` table, such a row of numbers is ambiguous, unless they are years or pandas' counter, or the name cannot be
a feature's (`feature`, `variable`, `id`). `upload` knows no side, and refuses signed numbers and fractions below 1.

**Test.** tests/formats/test_text_shapes.py::test_ambiguous_first_line_needs_header.
