# lead_retried_commit_reports_expiry

**Found by** the history tester, a model.

**How it showed.** The retry of an upload's commit got 404 and "upload the matrix again", if the stored matrix had been replaced or deleted meanwhile.

**Cause.** The answer came from the upload and the matrix alone, which were both gone.

**Fix.** If the request's ID has been answered with a success, the retry gets the documented 409, which says that the matrix was stored.

**Test.** `test_retried_commit_of_a_matrix_*` in `tests/api/test_npy_retries.py`.
