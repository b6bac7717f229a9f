# One read error skipped the check of the link

**Found by** a tester, a model, on 0.4.0.

**Symptom.** The read that looks for a model's mark failed once. `link="logistic"` then wrote probabilities for a multinomial model, up to 0.95 off.

**Cause.** The check ignored the error, because the upload reports an invalid input. The upload's own read succeeded.

**Fix.** The error fails the model's products. Also, after any failed read of an input, every later read in that run fails.

**Same mistake.** The choice between exact and scaled values, and that of the scales, also went on without an unreadable input. They gave false refusals.

**Cost.** A brief failure of a store fails an input that a later read would have saved. A rerun computes it.

**Tests.** Both `test_read_error_*` in `tests/cli/test_batch_functions.py`.
