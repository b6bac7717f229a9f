# request_id_multi_transaction

**Found by** the API tester, a model.

**How it showed.** 400 jobs got 404. The same request, with the same ID, got 409 after the matrix was uploaded, and 277 jobs were stored.

**Cause.** Each transaction had its own `RequestRecord`, and the refusal was stored only for the first.

**Fix.** A request has one record, which every transaction compares: see [grid_partly_submitted](grid_partly_submitted.md). `POST /v1/renewals` and
`POST /v1/workers/forget` ignored the header, and now use `Call.commit_in_steps`, which compares the same record.

**Test.** `test_attempt_after_a_refusal_stores_no_job` and `test_repeated_forget_and_renewal_change_nothing`, in `tests/api/test_submission_outcome.py`.
