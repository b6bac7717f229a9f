# superseded_run_overwrites_outputs

**Found by** the tester of the batch fixes, a model.

**How it showed.** A run with an S3 output was suspended, and a rerun with new models took over. Once resumed, the first run replaced 596 of 600 outputs with old scores.

**Cause.** A [takeover](object_store_has_no_lock.md) closed the run's client, which did not stop the formatting of its spool.

**Fix.** An output is committed and recorded only if no takeover is known. In an object store, the last accepted report must also be under 7.5 s old, or the writer waits for the next. So outputs there now wait for the cluster during an outage.

**Open in part.** A write that had passed this check when the process was suspended still lands. The run then deletes that file, if the later run has recorded another, and its error asks for a rerun. So those few outputs are missing and not wrong, unless the later run has yet to write its record, or this one is killed in between. Preventing the write needs a conditional PUT on the old version, which fsspec's common interface lacks. On a shared disk, another host's resumed run can write until its next report, for about 2 s.

**Test.** `tests/cli/test_batch_arbitration.py`: `test_superseded_run_leaves_no_old_scores`, whose case for a kept output after a write in flight is an expected failure.
