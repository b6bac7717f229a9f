# flaky_queue_limit_test

**Found by** CI, which refused a submission for it, and traced by a tester (a model).

**How it showed.** `test_concurrent_submissions_fill_the_queue_exactly[500-3]` failed at its last line, in 19 of 45 runs on a loaded core.

**Cause.** The test was wrong. After 1 s the client sends a second attempt, which may still hold its reservation when the first has been answered.

**Fix.** The test waits until no reservation is left, and then counts the jobs again, which it did not do before. A leaked reservation
stays in the record until a later submission rewrites it, so the wait still fails for a leak.

**Test.** The same one, in `tests/api/test_queue_limits.py`.
