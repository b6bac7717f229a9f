# `confirm-access` before the first report stored nothing

**Found by** the tester of the operator's tools, a model, in 0.4.0.

**Symptom.** The command succeeded, and the next client with a lost version suspended the cluster.

**Cause.** The confirmation was stored only if a loss was known.

**Fix.** It is always stored.

**Cost.** An operator whose own revocation was lost can now confirm before the first report. That report still revokes the operator and restores the stricter policy, but suspends nothing.

**Open.** A restore still drops a backup's confirmation, because another cluster's would hide losses here. Confirm again after it.

**Test.** `test_confirmation_before_the_first_report_covers_the_loss` in `tests/deploy/test_access_changes.py`.
