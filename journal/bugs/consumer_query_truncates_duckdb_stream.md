# A consumer's query corrupts the DuckDB 1.5 streams of other cohorts

**Found by** a tester, a model, on 0.5.0. It is in 0.4.0 too.

**Symptom.** A consumer inserted its results on the connection of the cohorts' queries. Several cohorts then had too few or too many rows, and the batch succeeded.

**Cause.** Later cohorts were loaded while the consumer ran. DuckDB 1.5 silently corrupts an open result when its connection runs another query.

**Fix.** Before a batch with a consumer submits a job that uses a stream, it loads every stream and function. That ends the overlap of those reads with the jobs. A lock around the consumer was rejected, since a call may wait for a product whose input needs that lock. A batch whose first cohorts are no streams is not protected from later functions that return one.

**Test.** `test_consumer_starts_after_every_query_is_read` in `tests/cli/test_batch_sources.py`.
