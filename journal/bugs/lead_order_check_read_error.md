# lead_order_check_read_error

**Found by** a tester (a model), by reading.

**How it showed.** On a running cluster, a cohort that was unreadable only while the orders were compared was scored by position, beside one of another order.

**Cause.** `_read_names` took a read error for an input without names, and left the error to an upload that had already succeeded.

**Fix.** The error is kept, and fails that input's products.

**Test.** `tests/cli/test_batch_versions.py`: `test_cohort_whose_names_were_not_compared_is_not_scored`.
