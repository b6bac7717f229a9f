# A rollback of the last 0.25 s deleted a confirmed upload (K4)

**Found by** an earlier review, by reading. The storage tester, a model, showed it on real processes.

**Symptom.** A coordinator was killed right after an upload, and started once on a slightly older store. On the right store, the matrix was unreadable.

**Cause.** The chunk directory saved its checkpoint at most every 0.25 s, so the old store included it.

**Fix.** A store from before the upload does not know its owner, so the files are [preserved](../chunk-deletion.md). A store from between the chunks and the commit would record the upload's expiry.
So a reply waits until all holders but one have saved a checkpoint after the commit. A coordinator that was down is the one exception that this allows, and the chunk's other holder keeps its copy.

**Same mistake.** A stored product, whose job an old store plans again. The same wait covers it.

**Cost.** 3 ms for each upload or stored job with SQLite, and 7 to 9 ms with three coordinators.

**Tests.** `roll_commit_back` and `roll_store_back` in `tests/chunks/test_last_copies.py`, and `test_checkpoint_includes_each_confirmed_commit` in `tests/deploy/test_last_copies_in_processes.py`.
