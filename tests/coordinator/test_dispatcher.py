import pytest

import privmm

BREAK_PLANNER = """
from privmm.planning import planner

plan_product = planner.plan_product
planner.plan_product = lambda problem, fleet: 1 / 0 if problem.inner == 2 else plan_product(problem, fleet)
"""


def test_planner_exception_fails_one_job_and_not_the_coordinator(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(BREAK_PLANNER)
    monkeypatch.syspath_prepend(tmp_path)  # The nodes inherit sys.path.
    with privmm.LocalCluster(3, 1, shards_per_coordinator=1) as cluster:
        client = cluster.connect()
        job = client.submit(client.upload([[1, 2]]), client.upload([[3], [4]]))
        with pytest.raises(privmm.JobFailedError, match="planning raised ZeroDivisionError"):
            job.result(120)
        assert client.multiply([[2]], [[3]]).item() == 6


BREAK_SCHEDULER_ONCE = """
import pathlib, sys
if "privmm.coordinator.scheduler" in sys.orig_argv and not pathlib.Path({marker!r}).exists():
    from privmm.scheduling.scheduler import Scheduler

    def advance_or_raise(self, now, advance=Scheduler.advance):
        if self.window.jobs:
            pathlib.Path({marker!r}).touch()
            raise ZeroDivisionError
        return advance(self, now)

    Scheduler.advance = advance_or_raise
"""


def test_scheduler_exception_starts_a_new_epoch_that_finishes_the_job(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(BREAK_SCHEDULER_ONCE.format(marker=str(tmp_path / "marker")))
    monkeypatch.syspath_prepend(tmp_path)
    with privmm.LocalCluster(3, 1, shards_per_coordinator=1) as cluster:
        assert cluster.connect().multiply([[2]], [[3]], deadline_s=60).item() == 6
        assert "scheduling_failed" in cluster.coordinators[0].log_path.read_text()
