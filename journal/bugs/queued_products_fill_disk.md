# queued_products_fill_disk

**Found by** the history tester, a model.

**How it showed.** Two stored products each fitted the disk, but not together. Both stopped at 85%, and uploads failed.

**Cause.** A job was compared with the free space alone, by a measurement that later jobs reused, and the disk's reserve counted as free.

**Fix.** `control/disk_space.py` subtracts the reserve, what the started jobs have yet to store, and each admission since the measurement. A job that does
not fit leaves its lane. Once a second the waiting jobs that fit are requeued, in the queue's order. After a failover the jobs are admitted in the same order,
each with all that it lacks, so no two wait for each other.

An upload reserves nothing, and can still take the space of a started job. That job then waits with its cause until something is deleted.

**Cost.** While products of over 1 MiB start, the leader asks its peers for their space at most once a second, and every 10 s for small ones.

**Test.** `test_products_that_fit_only_one_at_a_time_start_in_turn`, in `tests/coordinator/test_admission.py`.
