# brief_outage_keeps_small_code

**Found by** the core tester, a model.

**How it showed.** After half of the workers were cut off for 10 s, 50 started jobs kept R = 11 instead of 21, and ran 1.8x slower.

**Cause.** A plan recorded the silent workers too, so the fleet never seemed to grow.

**Fix.** Both counts are of responsive workers. That alone planned for the first 31 of 40 to return, and kept R = 11. The new plan now waits until the fleet is
back or has stopped growing. The last 30 jobs take 10.0 s, from 17.7 s. A job with progress keeps its code.

**Test.** `test_waiting_job_regains_its_code_when_silent_workers_answer_again` in `tests/coordinator/test_admission.py`.
