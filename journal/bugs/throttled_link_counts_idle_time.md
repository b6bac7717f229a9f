# throttled_link_counts_idle_time

**Found by** a tester of the fixes, a model, as plan estimates that were 4 to 11 times too high after backlogs of tiny jobs.

**How it showed.** Workers that a `WorkerProfile` limited to 2 MB/s reported as little as 30 kB/s. 0.3.0 does so too. Workers without a profile are not affected.

**Cause.** `ThrottledConnection` delays payloads, so several may begin before one ends. The connection tracked them with one flag and ended only one.
`LinkMeter` then counted the link as busy forever.

**Fix.** The connection counts them. After a backlog, the median worker reports 1.8 to 2.0 MB/s. Tiles of about 1 kB may still measure below 1 MB/s, probably
because the throttle waits for a timer for each. A grid of 100 tiny jobs takes 1.4 to 1.5 s, and 1.6 to 5.9 s in 0.3.0.

**Test.** `test_every_payload_that_a_throttled_link_queues_ends_its_transfer` in `tests/worker/test_meters.py`.
