# lead_parts_fill_queue

**Found by** a tester (a model), by reading.

**How it showed.** Five parts of 4,500 jobs each were started on a cluster without workers. Two exited with "the queue is full".

**Cause.** Each part limits itself to a quarter of the queue, and took the refusal for an outage.

**Fix.** A refused submission is bisected, and a single job is retried each second for up to `deadline_s`. The jobs of each accepted half are collected at once, or the parts would wait for each other. Dividing the limit by the part count would not cover several batches. The five parts now write all 22,500 outputs.

**Test.** `tests/cli/test_batch_consumers.py`: `test_batch_waits_for_room_in_a_full_queue`.
