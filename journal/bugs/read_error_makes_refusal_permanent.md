# read_error_makes_refusal_permanent

**Found by** the tester of the batch fixes, a model.

**How it showed.** One failed read of another cohort made a pair miss the tolerance, in every rerun too. No release had it.

**Cause.** The scales were chosen without that cohort, and the refusal was recorded for all inputs.

**Fix.** That of [adopted_job_refusal_is_permanent](adopted_job_refusal_is_permanent.md), with which the tester's script passes.

**Test.** It shares that bug's test.
