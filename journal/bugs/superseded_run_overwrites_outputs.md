# superseded_run_overwrites_outputs

**Found by** the tester of the batch fixes, a model.

**How it showed.** A run with an S3 output was suspended, and a rerun with new models took over. Once resumed, the first run replaced 596 of 600 outputs with old scores.

**Cause.** A [takeover](object_store_has_no_lock.md) did not stop the run's writes. The first fix checked the age of the cluster's lease before each write, so writes in flight still landed.

**Fix.** Each run has a lease file beside its ledger (`write_lease.py`). A writer creates its multipart upload or temporary file, reads the lease, and commits. A later run
revokes the lease, aborts the pending uploads or deletes the temporary files, and checks the outputs again. This needs no clock and no cluster.

On MinIO, six runs of 150 outputs were suspended during a rerun, five of them on another cluster. Before, 3 to 132 outputs changed when the first run resumed. Now none did.

| Option | Outcome |
|---|---|
| `If-Match` and `If-None-Match` | Not built. An output that the rerun skips keeps its ETag, so the late write passes. Ceph and Spaces are also reported to refuse quoted ETags. |
| Write a temporary object, and copy it | Not built. Every output is stored twice, and a versioned bucket keeps both. |
| **Abort the multipart uploads** | Every write already is one. MinIO lists them only by exact key, so a run lists each key. |

**Cost.** Up to three small reads for each output. A run makes a listing for each output and metadata file. After a kill, the rerun checks complete outputs twice.

**Was open in part.** A write in flight still lands if the credential may not list and abort multipart uploads, or in an object store other than S3. [One more case](lead_takeover_remnants.md) is open.
The superseded run then deletes that file if the ledger records another, and its error asks for a rerun. No request can stop the deletion of a metadata file that is in flight.

**Fixed** by the [explicit identity of runs](../run-identity.md). A takeover that cannot abort the writes is refused, and other object stores publish by rename.

**Test.** `tests/cli/test_batch_arbitration.py`: `test_takeover_that_cannot_abort_writes_needs_force` and `test_superseded_run_leaves_no_old_scores`.
