# lead_accounting_dash

**Found by** a tester, a model, as a lead. The dash that an accounting format writes for 0 got the fill value.

**Cause.** Every dash was a missing value.

**Fix.** A dash with padding after it is refused unless its column is filled with 0. A bare dash stays a missing value.

**Test.** tests/formats/test_text_shapes.py::test_accounting_dash_is_not_filled.
