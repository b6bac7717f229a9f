# A safe retry of a `.npy` upload got 409

**Found by** the API tester, a model.

**Symptom.** A repeated `PUT /v1/matrices/{name}` with the same request ID got 409, although the first attempt had stored the matrix.

**Cause.** Each attempt draws its own matrix ID, and the request's record did not say which was committed.

**Fix.** The commit also stores the matrix ID under the request ID. An attempt that meets a conflict returns that matrix, unless it was
deleted or replaced since.

The 429 for a lack of slots was recorded as the request's answer, so the advised retry got 409. So was a stalled body, whose caller may
never see the reply. Neither is recorded now.

**Test.** `tests/api/test_npy_retries.py`.
