# long_label_reads_time_out

**Found by** the tester of batches, a model.

**How it showed.** An array times 50 tables of a million named weights failed as "cluster unavailable". With 6.6 million names, coordinators lost their leases.

**Cause.** The coordinator summarized all row IDs on its event loop, at about 0.8 s a million, even if the check did not use them. The client allowed no time for that.

**Fix.** Row IDs are decoded only for features that may hide names, and on a thread. The client's timeout counts them.

**Test.** `tests/client/test_submission_timeouts.py`.
