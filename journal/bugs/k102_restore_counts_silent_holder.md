# A restore counted a silent holder, or a corrupt file, as a copy (K102, K93)

**Found by** earlier reviews, by reading. The operator tester, a model, showed K102 on real processes.

**Symptom.** Two disks were replaced during a restore, and their API ports did not answer the command. The cluster resumed service with 9 to 11 of 24 chunks on no disk. A corrupt file passed too, because only its name was listed.

**Cause.** A holder counted unless it denied the file, and the status was 0 until the inventories had seen the new records.

**Fix.** After the records are stored, each coordinator verifies the checksums of its copies. A chunk without a verified copy is uploaded again, and so is one without a second if a coordinator is silent.
That upload's acknowledgement follows the records, so repair and the status cover any later loss. If repair stalls, a chunk that no answering coordinator has is uploaded again too.

**Cost.** Each coordinator reads its restored chunks once. A blocked API port makes the command upload that coordinator's chunks twice.

**Tests.** `test_restore_uploads_the_chunks_of_replaced_disks_again[True]` in `tests/deploy/test_restore_copies.py`, and
`test_restore_replaces_a_corrupt_file_and_an_abandoned_one_leaves_no_chunk` in `tests/deploy/test_last_copies_in_processes.py`.
