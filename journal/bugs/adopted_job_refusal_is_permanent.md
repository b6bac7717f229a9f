# adopted_job_refusal_is_permanent

**Found by** the tester of the batch fixes, a model.

**How it showed.** After an interruption and the removal of another model, every rerun refused a pair that passed in a new directory. No release had it.

**Cause.** The refusal of an adopted job, which had the earlier scales, was recorded for the present inputs.

**Fix.** The record has the job's variant, which identifies its scales, and holds only for a run with the same one. That also covers scales that were chosen while an input was unreadable.

**Test.** `tests/cli/test_batch_versions.py`: `test_refusal_of_an_adopted_job_does_not_hold_for_other_scales`.
