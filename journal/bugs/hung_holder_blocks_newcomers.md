# A hung holder kept a job from new workers

**Found by** the workers tester, a model.

**Symptom.** A job started on 3 workers, of which one never answered. Seven more joined, and it still failed at its deadline.

**Cause.** The holder limit refused the newcomers, and the stall reported only the cell's 2 pieces. The leader ignores a
count below 2T + 1.

**Fix.** The report adds the responsive workers that the plan cannot use, so the job gets new sharings. The holder limit
is unchanged. A cell whose holders are overdue is also reported while other jobs advance, if workers are refused.

**Same mistake.** Workers that are too small for the present shares count too.

**Tests.** The first three of `tests/scheduling/test_stall_reports.py`.
