# lead_retries_end_reservation

**Tried** by the fixer of the scheduler, a model, on a real dispatcher with a test in the scheduler's role.

**How it showed.** After two retries without progress, which take a few seconds, a waiting job got the space of a started one for good.

**Cause.** The second retry ended the reservation, so that a job with an unreadable input would block no other.

**Fix.** The job keeps it, and lends it after 30 s: see [the invariant](reserved_space_blocks_public_job.md).

**Test.** The `failing` cases of `test_blocked_job_lends_its_space_*` in `tests/coordinator/test_disk_reservations.py`.
