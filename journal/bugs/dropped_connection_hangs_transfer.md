# dropped_connection_hangs_transfer

**Found by** the tester of the batch and transfer fixes, a model. The fix of [slow_link_transfer_fails](slow_link_transfer_fails.md) caused it, and no release had it.

**How it showed.** A download on a silently dropped connection was never repeated while another client read from the same shard.

**Cause.** The shard's progress with other requests extended the timeout of one that it did not have.

**Fix.** Each request carries a random ID, and a probe reports progress only while the shard is handling that ID.

**Test.** `test_request_that_its_shard_never_got_is_abandoned_while_others_progress`, in `tests/client/test_transfer_timeouts.py`.
