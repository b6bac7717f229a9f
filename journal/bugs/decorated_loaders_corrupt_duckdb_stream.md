# Functions that share a decorator hid their DuckDB streams

**Found by** a tester, a model, on 0.5.0. It is a gap in the fix of [consumer_query_truncates_duckdb_stream](consumer_query_truncates_duckdb_stream.md).

**Symptom.** With DuckDB 1.5 and a consumer that queries the connection, cohorts had too few or too many rows.

**Cause.** The search for streams skips a function if another with its code has returned no stream. That code was the decorator's.

**Fix.** Once DuckDB is imported, every function is called, so one definition may also return both arrays and streams. For other libraries, the search distinguishes the two sides, and unwraps decorators.

**Cost.** In a process that has imported DuckDB, a batch with `consumer` or `progress` calls each function once more before its first job.

**Tests.** `test_search_for_streams_calls_every_function_once_duckdb_is_imported` and `test_search_for_streams_distinguishes_functions_with_one_decorator` in `tests/cli/test_batch_functions.py`.
