# stale_follower_serves_restore

**Found by** the operator tester, a model, at 68faa7e.

**Symptom.** A follower that was paused as a restore began listed a part of the jobs, and acknowledged a new job. The restore then replaced that job with the backup's job of the same ID.

**Cause.** The API looked for a restore in its mirror only as a request arrived, before the mirror was synchronized.

**Fix.** It looks again after a write's synchronization, as it builds a job or commits a request, and before a refusal or the JSON reply of a read. The tester's script now gets 503 twice.

**Limit.** A read that spans the end of the restore is not refused, nor is a `.npy` download that has begun.

**Tests.** `tests/api/test_stale_restores.py`.
