# interrupt_deletes_replaced_output

**Found by** a tester of the batch fixes, a model. A regression of [the lease file](superseded_run_overwrites_outputs.md). No release had it.

**How it showed.** Ctrl-C while a batch formatted CSV over earlier outputs in S3 deleted up to 4 of them.

**Cause.** In Python 3.11, an interrupted `Thread.join` marks the thread as ended. So the run deleted its lease while a writer was still active. That writer took the missing
file for a takeover, and deleted its own output as a late write.

**Fix.** A thread pool waits on its condition before it joins. A lease that the run has released is no takeover, which also covers a second interrupt.

**Test.** `test_shutdown_after_an_interrupted_shutdown_waits_for_the_threads` in `tests/client/test_interrupts.py`, and `test_writer_that_outlives_its_run_keeps_its_output` in `tests/cli/test_batch_arbitration.py`.
