# stored_products_deadlock_consumers

**Found by** the batch tester, a model.

**How it showed.** Three `consumer` calls that waited for each other hung if their products were stored: after a suspension, or for an empty cohort.

**Cause.** Stored products share `download_count` threads, and a waiting call kept its thread.

**Fix.** A blocked call is [detached](known_k3_consumer_waits_beyond_64.md), whatever made its product stored. Without room in `TMPDIR`, a stored product stays on the cluster and still gives up its thread. More threads from the start were rejected, because each download reads up to 1 GiB ahead.

**Test.** `tests/cli/test_batch_consumers.py`: `test_calls_wait_for_more_stored_products_than_download_count`.
