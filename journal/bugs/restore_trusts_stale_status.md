# restore_trusts_stale_status

**Found by** a tester, a model, at ad38b17. [A fix](restore_finishes_before_inventory.md) caused it.

**Symptom.** A coordinator froze at the end of the upload. The restore exited with 0 while 14 of 40 chunks had one live copy.

**Cause.** It read the status, and then waited 10 s for that coordinator's listing.

**Fix.** It reads the status after the listing.

**Test.** `test_restore_waits_if_a_holder_leaves_during_the_listing` in `tests/deploy/test_restore_copies.py`.
