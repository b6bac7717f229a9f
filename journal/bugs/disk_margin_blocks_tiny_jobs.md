# disk_margin_blocks_tiny_jobs

**Found by** the core tester, a model. The fix of small_products_take_reserved_space caused it.

**How it showed.** Beside a product that needed 97% of the free disk, a 2 x 2 job failed at its deadline.

**Cause.** Every later job had to leave 5% of the reserved space, which the first job had not left.

**Fix.** A job leaves at most 16 times its own size as a margin.

**Test.** `test_margin_of_a_large_job_blocks_no_tiny_job` in `tests/coordinator/test_disk_reservations.py`.
