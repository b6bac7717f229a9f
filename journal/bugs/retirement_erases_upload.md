# Two retirements erased both copies of an upload

**Found by** the operator tester, a model.

**Symptom.** Two of four coordinators were retired during an upload. With a stall of 2 s the upload was confirmed and
lost. Without one, it failed.

**Cause.** A coordinator was drained once no record listed it, which omits open uploads, and its erasure deleted every file.

**Fix.** Before it erases, a coordinator copies to another each file that no record places elsewhere. It does so once while
it serves, waits until no record lists it, and again after its shards have stopped, when no file can arrive. Reads, commits
and repairs find a copy on any coordinator. Comparing the erasure in a commit was rejected: it saves no open upload, and
misses blocks, masks and restores.

**Same mistake.** The chunks of a running backup or restore are unreferenced files, and are copied too.

**Test.** `test_erasure_loses_no_chunk_of_an_open_upload_or_under_a_hold` in `tests/deploy/test_retirement.py`.
