# slow_masks_outlast_sharings

**Found by** the fixer of the scheduler, a model, from an untried lead.

**How it showed.** With a slow `entropy_device` and `sharing_lifetime_s=3`, a job read masks again and again, and failed at its deadline.

**Cause.** The lifetime started at planning, before the masks were read.

**Fix.** It starts when they are stored. No worker can have a share earlier. The job takes 6 s.

**Test.** `test_lifetime_of_sharings_starts_when_their_masks_are_stored` in `tests/coordinator/test_admission.py`.
