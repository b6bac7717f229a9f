# lead_result_bits_with_consumer

**Ruled out** by the fixer of batches, a model.

A `consumer` batch with `result_bits=16` ran on four local workers, with a valid cohort and one of 3,000,000 rows whose first, middle or last row overflowed. The consumer read every block, read after 7 s, read one block, read none, or caught the error: 15 runs.

Every delivered block was exact and preceded the bad row. A consumer that read that far got `JobFailedError`, which failed only that product. One that returned without an error counted as a success. No run hung, left a job or excluded a worker. A failover was not tried.
