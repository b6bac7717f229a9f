# Workers that released every task blocked a job

**Found by** the workers tester, a model.

**Symptom.** 3 of 30 workers answered each task with `Release`. A job of 0.2 s failed at its deadline.

**Cause.** A released task went back to the same worker with a new deadline, so it was never late, and the cell counted
on it.

**Fix.** A cell no longer counts on a worker that has given up one of its tasks; a further task of that worker is an
extra. A worker that gives up work twice without a verified piece is overdue. Tasks that are released together count once,
so one lost connection costs an honest worker nothing. Nobody is excluded for this. The count for each worker would not do
alone: pieces of other cells reset it.

**Cost.** A lost connection causes one spare task for each task that it carried.

**Same mistake.** A closed data or control connection, and the repeated loss of a task's share, count alike. An untested
duplicate piece gave credit and cleared `unresponsive`; now only a tested one does.

**Tests.** `tests/scheduling/test_penalties.py`, and `release` and `release_when_late` in the simulated tests.
