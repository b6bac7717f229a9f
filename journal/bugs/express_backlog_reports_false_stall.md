# express_backlog_reports_false_stall

**Found by** the core tester, a model.

**How it showed.** On a healthy, slow fleet, a tiny job behind a backlog of others had the cause "too few honest answers".

**Cause.** The test for a silent fleet ignored jobs with a smaller R, and those that had just finished.

**Fix.** An express cell without a piece is not reported while any shard verifies pieces, unless a new plan could use further workers.

**Test.** `test_express_job_behind_others_*` in `tests/scheduling/test_stall_reports.py`.
