"""A scheduler saves wake-ups and packets only where that delays no short task."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from privmm.coordinator.scheduler import term
from privmm.coordinator.scheduler.workers import WorkerLinks
from privmm.protocol.commands import Cancel, Task
from privmm.protocol.specs import ShareSpec
from privmm.scheduling.fleet import measure_pace


@pytest.mark.parametrize(
    ("row_count", "event_count", "expected"), [(1000, 10, True), (1000, 1, False), (1, 10, False)]
)
async def test_only_a_busy_scheduler_with_long_tasks_pauses(monkeypatch, row_count, event_count, expected):
    share = ShareSpec("set-0", "a", (1, 1, 1), 4, row_count, 20_000, 32)
    monkeypatch.setattr(term.time, "sleep", sleep := Mock())
    scheduler_term = term.Term("a", 1, Mock(), Mock())
    scheduler_term._is_settled, scheduler_term._event_count = True, event_count
    scheduler_term._scheduler = Mock(fleet=Mock(pace=measure_pace([])))
    scheduler_term._scheduler.window.incomplete = [SimpleNamespace(task=Task(1, 1, None, share, share))]
    scheduler_term._gather_messages()
    await asyncio.sleep(0)
    assert sleep.called == expected


@pytest.mark.parametrize("is_urgent", [False, True])
async def test_urgency_of_a_command_reaches_its_connection(is_urgent):
    session = Mock()
    links = WorkerLinks(Mock(), Mock(active={"key": session}), Mock(), Mock())
    links.send_message(["key"], Cancel(1), is_urgent)
    assert session.send_frame.call_args.args[1] is is_urgent
