# known_k3_consumer_waits_beyond_64

**Found by** the batch tester, a model, from a limit that the journal recorded.

**How it showed.** The `consumer` calls of 70 products waited for each other. 64 were called, and the batch hung.

**Cause.** A job stays until its call returns. Meanwhile it holds a slot of the leader's queue, its group's window, and if it is stored, result space and a download thread.

**Fix.** When no call has started, read or returned for 5 s, and some product is delayed, each blocked call is detached: its unread rows, labels and scales move to an unnamed file in `TMPDIR`, and its job is deleted. That lifts all four limits.

| Option | Outcome |
|---|---|
| Fail after a time without progress | A deadlock looks like a slow database, so working programs would fail. |
| Free the slot once all rows are read | Helps neither a call that waits before it reads, nor a later group. |
| Always copy products to the client's disk | No backpressure: a night would write 2.5 TB. |
| **Detach only during a stall** | A consumer that makes progress writes nothing. |

The timeout doubles after each stall, up to 80 s, so a consumer that is only slow soon stops being detached. The cost is that it has more concurrent calls during a stall. The file takes at most half of the free space, and at most 5,000 jobs are detached. Past that, or if a call waits for a product that failed, the batch raises an error after `deadline_s` without progress, and [at least 12 hours](slow_consumer_ends_batch.md).

**Test.** `tests/cli/test_batch_consumers.py`.
