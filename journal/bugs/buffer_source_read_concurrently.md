# buffer_source_read_concurrently

**Found by** the tester of clients, a model.

**How it showed.** A source of over 256 MiB that generates its rows into one buffer failed all its products as changed, when scores were recomputed.

**Cause.** Each model's thread read the source, and one's slice overwrote the buffer before another had copied it. One source under two names could race in the same way.

**Fix.** All readers of one object share a lock around the slice and its copy. Two objects must not share a buffer: the client cannot see that.

**Cost.** Concurrent passes over one lazy array take turns.

**Test.** `tests/client/test_repeated_reads.py`: `test_concurrent_passes_do_not_overwrite_the_buffer_of_a_source`.
