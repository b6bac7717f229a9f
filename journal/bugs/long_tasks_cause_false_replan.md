# long_tasks_cause_false_replan

**Found by** the core tester, a model.

**How it showed.** On an honest fleet with 8 large machines of 30, and tasks of several seconds, 16 jobs went from R = 17 to R = 7.

**Cause.** A cell that only large machines had served timed out after 8 times their latency, while the small ones computed earlier cells.

**Fix.** The timeout is at least 8 times a small machine's task. Using the cell's open tasks for that changed nothing, since such a cell has none. Hung workers with long tasks are found later.

**Test.** `test_fast_pieces_cause_no_stall_*` in `tests/scheduling/test_stall_reports.py`.
