# lead_deadline_quotes_old_failure

**Found by** the history tester, a model.

**How it showed.** A job that had recovered from "no intact copy" gave that cause when its deadline passed.

**Cause and fix.** The last retry's cause was always quoted. It now is only if this leader has seen no progress since.

**Test.** `test_deadline_does_not_quote_a_failure_*` in `tests/coordinator/test_admission.py`.
