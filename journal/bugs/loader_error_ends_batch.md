# loader_error_ends_batch

**Found by** the tester of batches, a model.

**How it showed.** One function source whose file was absent ended the whole batch.

**Cause.** The function was called outside the translation of read errors.

**Fix.** In a batch, its error fails only its own products. `multiply` still raises it unchanged.

**Test.** `tests/cli/test_batch_identity.py`: `test_function_that_raises_fails_alone`.
