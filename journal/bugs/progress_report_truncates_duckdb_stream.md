# A progress report truncated a DuckDB stream

**Found by** a tester, a model, on 0.4.0.

**Symptom.** With DuckDB 1.5.6, a consumer batch succeeded with 1,000,000 rows for 1,500,000 patients, or deadlocked.

**Cause.** Every 2 s the report thread read each source's `shape`. On a relation that is a query, which ends the connection's open result without an error.

**Fix.** `shape` is read once, in the caller's thread, and never from a stream. A report uses only what is recorded.

**Same mistake.** A function that returned a stream lost its rows to the next function's query. The functions of a call now run one at a time, and each stream is read before the next starts. `upload` with `fractional_bits` ran a query twice. See also [netcdf4_functions_crash](netcdf4_functions_crash.md).

**Cost.** A batch of eight functions that each take 0.2 s took 10.2 s in four runs, and 7.7 to 8.5 s on 0.4.0.

**Tests.** `test_progress_report_runs_no_query`, `test_stream_of_a_function_is_read_before_the_next_function_runs` and `test_upload_that_rounds_runs_its_query_once` in `tests/cli/test_batch_functions.py`.
