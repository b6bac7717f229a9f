# A slow cache disk made a worker's memory grow without bound

**Found by** the workers tester, a model.

**Symptom.** With `--memory` 64 MiB and a disk of 5 MB/s, a worker grew by 900 MiB in 40 jobs.

**Cause.** Write-backs queued without a limit, and a deleted share left the budget while its write still held its buffer.

**Fix.** One share is written at a time, and its buffer counts until the write ends. So `--disk` holds too, and a deletion waits for
one write at most. Behind a slow disk, shares are now evicted unwritten, and fetched again if needed.

**Same mistake.** Every queued task pinned its shares, whatever their sum. Now only the most urgent tasks that fit do, and a share that does not
fit beside them is reported as lost. For the share that is being written, see [busy_share_exceeds_memory](busy_share_exceeds_memory.md).
`worker run --config` locked no cache directory, so two workers could delete each other's files. It does now.

**Tests.** `test_a_disk_that_finishes_no_write_holds_one_buffer_within_both_budgets`,
`test_shares_of_queued_tasks_stay_within_the_memory_budget` and `test_cache_lock.py` in `tests/worker`.
