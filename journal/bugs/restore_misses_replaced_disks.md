# restore_misses_replaced_disks

**Found by** a tester, a model, at 68faa7e.

**Symptom.** Two disks were replaced in turn during a restore, each at `Replication: healthy`. The restore exited with 0, and 6 of 24 matrices had no copy.

**Cause.** A restored chunk has no record until the last step, so neither the status nor repair knows it. The records then listed the holders of the upload.

**Fix.** After the records, and before it resumes service, the restore asks each coordinator for its files. It uploads the chunks that none has, and writes the records again, in at most three passes.
From the records on, the status counts a missing copy, and repair restores it.

**Still open.** A registered holder that does not answer counts as a copy, so that a blocked API port fails no restore. The tester read the same mistake in stored masks; that was not checked.

**Cost.** One request per coordinator and 1,024 chunks, and 10 s if one does not answer.

**Tests.** `tests/deploy/test_restore_copies.py`.
