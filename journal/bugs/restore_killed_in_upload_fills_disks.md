# restore_killed_in_upload_fills_disks

**Found by** a tester, a model, at 1cb4d04. **Still open.**

**Symptom.** A restore that fills 78% of three disks got SIGHUP during its upload, and three repetitions failed with a full disk. On larger disks, 139 of 190 chunks kept a third copy. No data is lost.

**Cause.** Before the first record, a repetition [must write every chunk again](restore_repeated_loses_chunks.md), and the new holders ignore the existing files. The killed process's hold stops collection for up to 5 minutes, and collection keeps every copy of a referenced chunk.

**Attempt.** A prototype sent each chunk to a coordinator that has its file. Its one run timed out without a result. By reading, it is insufficient: that coordinator chooses the second holder itself, and only coordinators may call `PUT /replicas`.

**Left to try.** Pass the existing holders to `PUT /restores/{chunk_id}`, and prefer them in `write_frame`, which still writes both copies.

**Test.** `test_restore_repeated_after_an_interrupted_upload_adds_no_third_copy` in `tests/deploy/test_restore_copies.py`, a strict xfail.
