# outage_ends_s3_formatting

**Found by** the second tester of the batch fixes, a model.

**How it showed.** A batch with CSV outputs in S3 had only its spool left to format. An outage of the coordinator for 70 s ended it with an error. Nothing is lost: a rerun formats the rest of the spool.

**Cause.** Since the fix of [superseded_run_overwrites_outputs](superseded_run_overwrites_outputs.md), a write to an object store needs the part's lease, and waits for it for 7.5 s plus the retry timeout. That fix stays, because its bug gave wrong scores.

**Open.** Two fixes were considered, and neither was written:

- Wait without a limit. The batch then hangs if the cluster does not return.
- Write without the lease while the ledger shows no later run. A rerun checks the outputs before it records its start, so a run that is cut off only from the cluster could replace an output that the rerun has skipped. It needs a new order of those steps, and a listing of the ledger for each write.

A larger `--retry-timeout-s` covers a longer outage.

**Test.** `tests/cli/test_batch_arbitration.py`: `test_spool_is_formatted_during_an_outage`, an expected failure.
