# A slow disk made a shard's memory grow without bound

**Found by** the workers tester, a model.

**Symptom.** With one coordinator's disk at 20 MB/s, a shard with a budget of 128 MiB passed 1 GiB in 20 s.

**Cause.** A shard without a cell took any block, although decoded blocks still waited for the disk.

**Fix.** That exception needs a shard without an unstored block too. Blocks that await a consumer do not count, because the consumer may
need the next one first, and its quota bounds them. A slow link between coordinators takes the same path.

**K6.** This may be why shards exceeded their budget in the first night. The other candidates are freed buffers that the heap keeps,
and cancelled cells in reference cycles. `HeapTrimmer` releases both once a shard passes 90% of its budget. No full-size run has
told the three apart.

**Cost.** Near its budget, a shard runs the garbage collector and `malloc_trim` after each 64 MiB of growth.

**Tests.** `test_blocks_that_await_a_slow_disk_keep_further_cells_closed` in `tests/scheduling/test_window.py`, and
`tests/coordinator/test_heap.py`.
