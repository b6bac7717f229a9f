# The chunks of a hidden record were deleted (K1)

**Found by** an earlier review, by reading. The storage tester, a model, showed it on real processes.

**Symptom.** One flipped bit hid a matrix's record on etcd's leader, which copied its database to a second member. The coordinators started without the third, and deleted the matrix's chunks. The documented recovery then returned only the record.

**Cause.** A hidden record leaves the checkpoint intact, and the absence of a record counted as a deletion.

**Fix.** A file is deleted [only on proof](../chunk-deletion.md). One whose owner is unknown is preserved and reported, and is an ordinary chunk again once its record returns.

**Same mistake.** The leader deleted the results of an absent job, and the reordered copies of an absent matrix. A succeeded job lost the chunks of a hidden result.
[A hidden result of an unfinished job](hidden_result_of_unfinished_job.md) is still open.

**Tests.** `hide_record` in `tests/chunks/test_last_copies.py`, and `tests/chunks/test_deletion_proofs.py`.
