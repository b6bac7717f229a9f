# A small job on the collected path got hundreds of cells

**Found by** a tester, a model.

**Symptom.** 100 x 600 x 9,368 on 14 slow workers with `data_path="peers"` got 521 stripes, and took 14 to 19 s against the direct path's 6.

**Causes.** Promise 5 was priced against the candidate's own healthy time, so a slower plan paid less. Any collected job was also offered up to 1,152 cells, whose cost the model underestimates if they are tiny.

**Fix.** [The reference is the code's best healthy time](../planner-rules.md). That alone gave 276 stripes and 13 s, against a direct 9. So those counts now need 128 KiB of product for each cell. The job gets 71 stripes, and took 8 s against 6.

**Tests.** `test_small_job_on_slow_workers_gets_few_cells`, which was an expected failure, and the first test of `tests/planning/test_choices.py`.
