# outage_ends_s3_formatting

**Found by** the second tester of the batch fixes, a model.

**How it showed.** A batch with CSV outputs in S3 had only its spool left to format. An outage of the coordinator for 70 s ended it with an error. Nothing is lost: a rerun formats the rest of the spool.

**Cause.** The first fix of [superseded_run_overwrites_outputs](superseded_run_overwrites_outputs.md) made each write to an object store wait for the cluster's lease.

**Fix.** That wait is removed. A write needs only the lease file in the output directory. As on a disk, a batch whose final report cannot reach the cluster still exits with an error, with all its outputs complete.

**Test.** `tests/cli/test_batch_arbitration.py`: `test_spool_is_formatted_during_an_outage`.
