# restart_reorders_grid_disk_deadlock

**Found by** the core tester, a model.

**How it showed.** After a restart, a grid with explicit IDs ran alphabetically. Its later products filled the disk, and a client that read in order got none.

**Cause.** The jobs of a request share `submitted_at`, and ties kept the order of the keys.

**Fix.** A job's record has its index in the request. Jobs of an earlier release have index 0, and keep the old order.

**Test.** `test_restart_keeps_the_order_of_a_request` in `tests/coordinator/test_admission.py`.
