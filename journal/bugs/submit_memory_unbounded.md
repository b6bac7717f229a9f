# Concurrent rounded submissions took unbounded memory

**Found by** the API tester, a model.

**Symptom.** Sixteen threads that submitted one fixed-point cohort raised a coordinator to over 5 GiB.

**Cause.** Each submission's check holds a sample of several hundred MiB, and nothing limited their number.

**Fix.** A coordinator runs two large checks at once, and sixteen small ones beside them. It drops a waiting attempt whose client has left,
so retries and hedged attempts do not lengthen the queue. One `Client` also sends only two large submissions at once. Its other threads wait
before their timeout starts, so a long queue is not taken for an unavailable cluster.

A check also grew with the columns of `b`, once a sample of one row exceeded its budget. That takes over 4 million columns, and is now a
stated limit.

**Test.** `test_large_rounded_submissions_are_checked_a_few_at_a_time` and `test_rounded_job_that_is_too_wide_for_its_check_is_refused` in
`tests/api/test_product_guards.py`.
