# object_store_has_no_lock

**Found by** an earlier review, as K30.

**How it showed.** A second run of one part with an output URL is not refused. The two can fail each other's products.

**Cause.** The ledger uses only whole-file writes, which give no lock.

**Open.** Not attempted. The part's lease on the cluster is not enough: two first runs have different ledger IDs, and a run writes its ledger before its first report. A lock needs conditional writes, with a lease for killed runs.

**Test.** `tests/cli/test_batch_identity.py`: `test_second_run_of_a_part_in_an_object_store_is_refused`, an expected failure.
