# With exactly R workers, one lost message stalled a cell (K15)

**Found by** the developers, models, as a gap after a lost grant. No present cause of such a loss is known.

**Symptom.** In the scheduler's test harness, a worker that missed its task or share never got it again.

**Cause.** An overdue task was only replaced, and at 2T + 1 workers there is no replacement and no smaller code.

**Fix.** A stalled cell repeats its overdue tasks, and after 30 s their shares, each time that the stall doubles. A worker
that has the task ignores the repetition, or offers its finished piece again. Cancelling first would restart a slow worker.
A first version repeated the tasks of every stalled cell, and nearly doubled a simulated night on saturated links. So it now
needs a silent fleet, or 30 s for the most urgent cell.

**Tests.** `test_an_overdue_task_that_no_other_worker_can_take_is_repeated_ever_less_often` and
`test_a_share_that_never_arrives_is_ordered_again` in `tests/scheduling/test_stall_reports.py`.
