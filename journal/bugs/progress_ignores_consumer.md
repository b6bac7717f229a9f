# progress_ignores_consumer

**Found by** a tester (a model).

**How it showed.** A batch whose `consumer` took 0.7 s for each of 40 products showed 100% and 0 s left at the second.

**Cause.** Rows that the client had read counted as finished work, although their calls had not returned.

**Fix.** A part reports that it has a consumer. The rows of its unfinished products then count as at most one product, which still shows the progress of a single large one.

**Test.** `tests/api/test_workload.py`: `test_rows_that_a_slow_consumer_has_read_count_as_at_most_one_product`.
