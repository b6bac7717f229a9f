# xfail_reported_as_failure

**Found by** a tester (a model).

**How it showed.** With `CI` set, an expected failure was printed as "1 failed", with exit status 0.

**Cause.** pytest reports an expected failure as a skip with the attribute `wasxfail`, and `tests/conftest.py` turned every skip into a failure.

**Fix.** The hook leaves those reports alone. A real skip, also inside an `xfail` test, and an unexpected pass still fail.

**Test.** `tests/test_ci_reports.py`.
