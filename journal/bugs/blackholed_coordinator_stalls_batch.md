# blackholed_coordinator_stalls_batch

**Found by** the batch tester, a model.

**How it showed.** With the client's packets to one of three coordinators dropped, a batch of 4 s took 113 s.

**Cause.** Each block on that coordinator cost its own timeout of 10 s. A failure cancelled the other reads, whose waits then began again.

**Fix.** A read that times out or is cancelled before its response starts a probe of its shard. Once a shard has been silent for a whole timeout, reads from it fail at once, and all of the product's blocks there are reported lost. Any answer to the probe ends that. The timeout is unchanged. The same batch now takes 16 s. The first blocks of later jobs may still go to that coordinator, and are then computed twice.

**Test.** `tests/client/test_block_reader.py`: `test_silent_shard_costs_one_timeout_until_it_answers`.
