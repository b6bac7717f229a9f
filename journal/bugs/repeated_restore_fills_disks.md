# repeated_restore_fills_disks

**Found by** a tester, a model, at 68faa7e.

**Symptom.** A restore that filled 80% of three disks was interrupted after its first record. Every repetition failed with a full disk, and the cluster answered 503.

**Cause.** A repetition uploaded every chunk to new holders, so two thirds gained a third copy, and collection is suspended during a restore.

**Fix.** While the cluster is restoring, a repetition keeps each chunk that a coordinator has. Otherwise every chunk is written, because an existing file may be about to be deleted.

**Still open.** By reading, a restore that is interrupted before its first record, and repeated at once, can fill the disks until the first files are collected.

**Test.** `test_repeated_restore_adds_only_the_missing_copies` in `tests/deploy/test_restore_copies.py`.
