# A repeated restore reported success, and had lost chunks

**Found by** the operator tester, a model.

**Symptom.** A restore of 3,000 matrices was interrupted and repeated at once. It succeeded, and up to 217 chunks
were on no disk.

**Cause.** The collector tested for a hold once, then synchronized, then unlinked a fixed list in a thread. The
second restore wrote the same chunk IDs while that thread still deleted the first attempt's files.

**Fix.** The collector reads each file's inode and modification time, synchronizes, tests for a hold again, and
deletes only that version of the file. A restore writes only after its hold has committed, so either the collector
sees the hold or the restored file is another version. A lock on the chunk directory makes the comparison and the
unlink atomic with respect to a writer's rename. A barrier in `PUT /v1/holds` was rejected: it cannot wait for a
coordinator that is unreachable then and takes replicas later.

**Same mistake.** The second deletion uses the same code. Result records were deleted without a comparison, so a
deletion in flight could remove a restored result: it now compares revisions, and a restore always writes.

**Cost.** One `flock` for each chunk write, and two `stat` calls and one `flock` for each deletion.

**Tests.** In `tests/coordinator/test_maintenance.py`: `test_collector_keeps_files_if_a_hold_starts_while_it_synchronizes`
and the two `test_deletion_in_progress_keeps_...` tests.
