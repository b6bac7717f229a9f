# tests_fill_the_disk

**Found by** CI, at 1cb4d04.

**Symptom.** 66 tests failed and 560 had errors, after the disk became full.

**Cause.** pytest kept the files of every test for three runs. One run left 30 GB, and two earlier runs on that disk had left 46 GB.

**Fix.** pytest deletes the files of each passed test, and the upgrade tests delete each shared cluster.
In a run with five processes, sampled every 10 s, the files then peaked at 2.5 GB, and at most 1 MB remained.

**Test.** `tests/test_temporary_files.py`.
