# A consumer's query corrupts the DuckDB 1.5 streams of other cohorts

**Found by** a tester, a model, on 0.5.0. It is in 0.4.0 too.

**Symptom.** A consumer inserted its results on the connection of the cohorts' queries. Several cohorts then had too few or too many rows, and the batch succeeded.

**Cause.** Later cohorts were loaded while the consumer ran. DuckDB 1.5 silently corrupts an open result when its connection runs another query.

**Fix.** Every stream is read before the first call of `consumer` or `progress`. Only a call shows whether a function returns one, and a call may load a whole cohort. So once a function has returned something else, no other with its code is called.

**Rejected.** A lock around the consumer can deadlock, since a call may wait for a product whose input needs that lock. A first fix loaded all inputs once a job used a stream, which missed `progress`, and streams after a first cohort of another kind.

**Cost.** Streams no longer overlap the jobs, and one function of each definition gets one more call.

**Limit.** A single definition that returns an array first and a stream later is protected only [once DuckDB is imported](decorated_loaders_corrupt_duckdb_stream.md). api.md says so.

**Tests.** `test_consumer_starts_after_every_query_is_read` in `tests/cli/test_batch_sources.py`; `test_every_stream_is_read_before_a_callback_runs` in `tests/cli/test_batch_functions.py`.
