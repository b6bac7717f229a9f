# known_k26_long_suspension_fails_batch

**Found by** reading the journal, and reproduced by the batch tester. Both are models.

**How it showed.** A batch that was suspended for 165 s with a write in flight failed with "the request's deadline has passed".

**Cause.** The request ID expires by the wall clock, and the retries count without the suspension.

**Fix.** On that answer, a request about matrices, jobs or batches takes a new ID. The horizon has stopped every earlier attempt, and those requests name their targets by
unique IDs. An operator's request keeps failing: repeating an exclusion or a policy could undo a later change. One case remains: a job that the first attempt stored, and that
someone deleted during the suspension, is stored again.

**Test.** `test_only_a_data_request_takes_a_new_id_after_its_own_has_expired`, in `tests/client/test_transfer_timeouts.py`.
