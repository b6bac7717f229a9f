# lead_dry_run_variable

**Found by** the client tester, a model, by reading.

**How it showed.** With `PRIVMM_DRY_RUN=1`, `privmm batch` uploaded and computed everything.

**Cause.** `--dry-run` had no variable, although the docs give one to every such flag.

**Fix.** It has one, in `batch` and in `worker reconcile`.

**Test.** `tests/cli/test_batch_identity.py`: `test_variable_selects_a_dry_run`.
