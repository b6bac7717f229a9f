# The labels route answered without a quorum

**Found by** the API tester, a model.

**Symptom.** `GET /v1/jobs/{job_id}/labels` answered from a stale mirror, so also for a deleted job or a revoked client.

**Cause.** It synchronized only if the mirror lacked the job.

**Fix.** It always synchronizes, which costs one linearizable read for each call. `GET /v1/fleet` holds no data, and is unchanged.

**Test.** `test_labels_need_a_quorum` in `tests/api/test_product_guards.py`.
