from unittest.mock import Mock

import pytest

from privmm.config import GIB, WorkerConfig
from privmm.worker import budgets


@pytest.mark.parametrize(
    ("machine_bytes", "settings", "expected"),
    [
        (10 * GIB, {}, (6, 7.5 * GIB, 8800)),
        (GIB // 2, {}, (6, GIB // 8, 8800)),
        (10 * GIB, {"thread_count": 2, "memory_bytes": 5, "disk_bytes": 0}, (2, 5, 0)),
    ],
)
def test_budgets_follow_the_machine_unless_configured(
    tmp_path, monkeypatch, machine_bytes, settings, expected
):
    """The cache's own files count as free space, or each restart would shrink it."""
    (tmp_path / "set-0.share").write_bytes(bytes(1000))
    monkeypatch.setattr(budgets, "count_cores", lambda: 6)
    monkeypatch.setattr(budgets, "get_memory_bytes", lambda: machine_bytes)
    monkeypatch.setattr(budgets.shutil, "disk_usage", lambda path: Mock(free=10_000))
    config = WorkerConfig(
        credential_directory=tmp_path, coordinators=[], cache_directory=tmp_path, **settings
    )
    assert budgets.choose_budgets(config) == expected
