# One worker made a shard's memory grow without bound

**Found by** the workers tester, a model.

**Symptom.** A worker that claimed to hold its shares, and read slowly, grew a shard by 1.8 MiB a job.

**Cause.** The scheduler believed the claim, and so never cancelled the transfer. It kept its plaintext, and sources of up to
1 MiB were outside every budget.

**Fix.** The deletion of a sharing set ends its transfers on the shard itself. For sets that live on, small sources have a budget of 32 MiB,
and one that has waited 0.5 s for a link gives way to others. A `CancelSegment` for each `ShareHeld` would have doubled the
scheduler's messages, and missed a worker that claims nothing.

**Tests.** `test_the_deletion_of_a_set_ends_its_transfers_to_a_worker_that_reads_nothing` and
`test_small_sources_are_bounded_and_a_resumed_one_waits_for_a_new_one` in `tests/coordinator/test_distributor.py`.
