# Shared points delayed a new plan

**Found by** the core tester, a model.

**Symptom.** With 12 workers at 6 points and R = 7, a new plan came after 27 to 54 s in place of 2 s.

**Cause.** The scheduler knew no points. It counted 12 workers, and had them compute duplicate pieces.

**Fix.** It counts points for stalls, their reports and holders. A cell has one timely task at each point, and none at a
point that has delivered, also after a reconnection.

**Same mistake.** The count in `worker_limit`, and two tasks at one point, are both covered.

**Tests.** The two tests of shared points in `tests/scheduling/test_stall_reports.py`.
