# A restore into a cluster whose matrices were just deleted

**Found by** the operator tester, a model, by reading.

**Symptom.** On 0.2.0, 600 matrices were deleted and restored 8 times, after 0 to 0.7 s. No chunk was lost, but the restore
was refused at first in 4 rounds, although the cluster listed no matrix.

**Cause.** The test for an empty cluster counted deleted matrices that awaited their removal. The loss is possible too: it is
the race of [restore_repeated_loses_chunks](restore_repeated_loses_chunks.md), whose fix covers every deletion.

**Fix.** Only listed matrices count. The same 8 rounds then had no refusal and no loss.

**Test.** `test_restore_follows_a_deletion_at_once` in `tests/deploy/test_backup_races.py`.
