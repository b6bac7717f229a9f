# overwrite_skips_label_check

**Found by** the core tester, a model.

**How it showed.** `POST /v1/jobs` by name raced with an upload that replaced the weights by the same in another row order. The score 321 was delivered as 213.

**Cause.** The labels were checked for the matrices that the names had at first. The commit resolved the names again, and noticed a replacement only for rounded inputs.

**Fix.** Each new job is stored only with the two matrices that were checked for it. Otherwise the request is checked again, up to eight times, and then gets 503.
That also covers an existing job that is deleted during the checks, and so created anew.

**Test.** `test_matrix_that_is_replaced_during_the_checks_is_checked_too` in `tests/api/test_submission_outcome.py`.
