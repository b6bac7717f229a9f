# A second start on an old store deleted a matrix of the right one

**Found by** a review of [the previous fix](former_store_deletes_restored_matrix.md), which caused the first trigger. The second was a lead of a tester, a model.

**Symptom.** A coordinator started on an old copy of its store, on the right store, and on the old copy again. A client overwrote a matrix there. Back on the right store, that matrix was listed and had no file.
It showed on real processes with either of two triggers: an upload during the first start on the old store, or deleting `preserved.txt` while bringing the right store back.

**Cause.** Either trigger recorded the old store as the absent one. When it "returned", every file that it references became ordinary, also those that the right store uses. A coordinator cannot know which store is right.

**Fix.** A returned store gets only the files that the other store did not reference, which `unreferenced.txt` already lists. After a third store no list shows that, so all files stay preserved.
A return is also recognized if `preserved.txt` was deleted.

**Cost.** After a start on an old store, the files that both stores reference stay preserved on the right one, so a deletion leaves their plaintext until an operator deletes `preserved.txt`. The status asks for that.
One start on an empty store has no such cost, unless a backup was restored into it.

**Test.** `test_returned_store_deletes_no_file_that_another_store_uses` in `tests/coordinator/test_disk_faults.py`.
