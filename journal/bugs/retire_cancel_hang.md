# `coordinator retire` never returned after `--cancel`

**Found by** the operator tester, a model.

**Symptom.** The waiting command polled for ever.

**Cause.** The status did not tell a busy coordinator from one that is not retiring.

**Fix.** It has `is_retiring`, and the command exits with 1 when that is false.

**Test.** `test_retire_ends_when_the_retirement_is_cancelled` in `tests/deploy/test_retirement.py`.
