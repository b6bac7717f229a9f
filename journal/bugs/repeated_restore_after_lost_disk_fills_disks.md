# repeated_restore_after_lost_disk_fills_disks

**Found by** a tester, a model, after [the first fix](repeated_restore_fills_disks.md).

**Symptom.** A restore that fills 80% of three disks was killed, and one disk was replaced. Every repetition failed with a full disk.

**Cause.** A chunk with one copy was uploaded to two holders that ignore that copy, so some gained a third.

**Fix.** A repetition keeps a single copy too, and [waits for its repair](restore_finishes_with_single_copies.md).

**Test.** `test_repeated_restore_repairs_single_copies_before_it_finishes` in `tests/deploy/test_restore_copies.py`.
