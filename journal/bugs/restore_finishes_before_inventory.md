# restore_finishes_before_inventory

**Found by** a tester, a model, at bbafb21. [A fix](restore_finishes_with_single_copies.md) left it.

**Symptom.** A restore exited with 0 although some chunks had one copy.

**Cause.** Its first poll of the status preceded the holder's inventory of the restored records, so no copy seemed to be missing.

**Fix.** The restore also counts the files that the coordinators list.

**Test.** `test_restore_waits_for_copies_that_the_status_does_not_show[pending_inventory]` in `tests/deploy/test_restore_copies.py`, with simulated replies. The finder's script was lost, and another tester rebuilt it.
