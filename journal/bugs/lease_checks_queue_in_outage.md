# lease_checks_queue_in_outage

**Found by** the second tester of the batch fixes, a model.

**How it showed.** With an S3 output and the cluster down, Ctrl-C took over 100 s. No release had it.

**Cause.** Each writer sent a report of its own to check the lease, one after another.

**Fix.** All wait for the periodic report, until 7.5 s plus the retry timeout after the last accepted one. An interrupt ends that wait.

**Test.** `tests/cli/test_batch_arbitration.py`: `test_writers_share_one_deadline_for_the_lease`.
