# lease_checks_queue_in_outage

**Found by** the second tester of the batch fixes, a model.

**How it showed.** With an S3 output and the cluster down, Ctrl-C took over 100 s. No release had it.

**Cause.** Each writer sent a report of its own to check the lease, one after another.

**Fix.** Writers [no longer wait for the cluster](outage_ends_s3_formatting.md).

**Test.** `tests/cli/test_batch_arbitration.py`: `test_spool_is_formatted_during_an_outage`.
