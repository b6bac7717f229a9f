# SQLite on a full disk

**Found by** the storage tester, a model, as a lead. **Ruled out** as a loss.

A single coordinator ran on a file system of 1 GiB, which another file then filled. An upload was refused with the cause,
and the listing and a finished product were still served. After SIGKILL, the coordinator exited with "database or disk is
full". Once the file was deleted, it started with all five matrices and the exact product, and without the refused upload.
Chunks cannot cause this state, because they leave a reserve.

**Test.** `tests/metadata/test_catalog.py::test_sqlite_acknowledges_nothing_when_it_cannot_write`.
