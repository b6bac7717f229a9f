# A method without `__code__` ended a batch

**Found by** a tester, a model, on 0.5.0. The fix of [consumer_query_truncates_duckdb_stream](consumer_query_truncates_duckdb_stream.md) caused it.

**Symptom.** With `consumer` or `progress`, a source such as DuckDB's `relation.df`, or a cached method, raised `AttributeError`.

**Cause.** The search for streams assumed that every bound method has `__code__`.

**Fix.** A callable without that attribute is identified by its type.

**Test.** `test_method_without_code_is_a_source_beside_a_callback` in `tests/cli/test_batch_functions.py`.
