# Another cluster's store erased coordinators, and lowered T

**Found by** the tester of the operator's tools, a model, in 0.4.0. The second effect is `foreign_store_lowers_threshold`.

**Symptom.** Coordinators were started on another cluster's etcd, which had once retired the same default names. They erased their chunks and keys, and 8 of 24 matrices were on no disk.
One start with another cluster's data directory lowered T from 3 to 1 for good.

**Cause.** A store did not name its owner. So its erasure orders, which go by name, and the dates of its policy counted as this cluster's.

**Fix.** A store records its authority, and a coordinator of another exits before it writes or obeys anything. Scoping each record to an authority was rejected: the visitor would still register there, and merge exclusions both ways.
A store of 0.4.0 is claimed only by a coordinator whose file shares a writer or the dated policy record with it. One whose file shares neither exits, if the store has a writer.

**A regression of the first version** (`visitor_claims_upgraded_store`, found by a tester of the fix, a model). A visitor saved the unowned store's policy record, claimed the store at its second start, and locked the owner out for good.
A file now records that its store had no owner, and then proves nothing.

**Limit.** Until its owner has started once, a store of 0.4.0 cannot refuse a coordinator that has not run since its upgrade and knows no access version, nor any if the store has none.
Refusing the former too stopped the upgrade of clusters from before access versions, which the upgrade tests showed.

The cluster's own store can be the wrong one too. So an erasure is also refused while the disk preserves a chunk, and if a finished erasure of that name did not revoke this certificate.

**Cost.** A new authority can no longer take over an old one's data directories. A backup moves the data.

**The scripts.** Both wait for the coordinator to serve on the wrong store, so they now end in their set-up.

**Test.** `tests/deploy/test_store_ownership.py`, and `test_erasure_request_of_another_store_deletes_no_chunk_and_no_key` in `tests/deploy/test_last_copies_in_processes.py`.
