# restore_succeeds_without_chunks

**Found by** a tester, a model, at 68faa7e.

**Symptom.** During a restore, one coordinator was retired and another lost its disk. The restore exited with 0, and 9 to 14 of 300 matrices had no copy.

**Cause, fix and test.** Those of [restore_misses_replaced_disks](restore_misses_replaced_disks.md), which another tester found at the same time. This tester's script now loses nothing.
