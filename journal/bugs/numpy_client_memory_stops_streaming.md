# `client_memory` as a NumPy integer ended the block stream silently

**Found by** a tester, a model, on 0.5.0. 0.4.0 does not have it.

**Symptom.** The batch waited 15 s, and every product was stored. The scores were right.

**Cause.** `functools.lru_cache` refuses a NumPy integer. `BlockStream.run` reported only a `PrivmmError`, and nothing awaits it.

**Fix.** `BatchOptions` converts its counts to `int`. Any exception of the stream ends the batch.

**Tests.** `test_client_memory_may_be_a_numpy_integer` and `test_unexpected_error_of_the_block_stream_ends_the_batch` in `tests/cli/test_batch_functions.py`.
