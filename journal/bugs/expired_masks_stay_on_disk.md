# expired_masks_stay_on_disk

**Found by** the core tester, a model.

**How it showed.** With `entropy_device`, a job that outlasted its sharings left their masks on disk, and then waited for that space until its deadline.

**Cause.** An unfinished job protected all masks that it had ever written from collection.

**Fix.** The owner of masks names the plan that they replace (`JobRecord.mask_owner_id`). Their protection therefore ends with the commit that references them,
and they are deleted with their sharing set. The masks of earlier releases are kept while a set references them.

**Limit.** Masks whose write a failover interrupted stay until the job's next plan is committed.

**Test.** `test_masks_of_a_running_job_are_deleted_with_their_sharing_set` in `tests/coordinator/test_maintenance.py`.
