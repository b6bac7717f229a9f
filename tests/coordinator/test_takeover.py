"""After a takeover, jobs do not wait for a former leader that has registered again."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from privmm.config import CoordinatorConfig, Endpoint
from privmm.coordinator import messages
from privmm.coordinator.scheduler import term
from privmm.coordinator.scheduler.process import SchedulerProcess
from privmm.coordinator.shard.process import Shard
from privmm.deploy.credentials.authority import CertificateAuthority
from privmm.metadata.records import CoordinatorRecord
from privmm.protocol.specs import WorkerStatus
from privmm.scheduling import events

RECORDS = {name: CoordinatorRecord(name=name, endpoint=Endpoint(name, 1000), shard_count=1) for name in "abc"}
WORKER_KEYS = [f"worker-{index}/0" for index in range(3)]


@pytest.mark.parametrize(
    ("previous_leader", "connected_names", "expected"),
    [("a", "bc", True), ("a", "abc", True), ("a", "ab", False), ("b", "bc", False), ("b", "ac", False)],
)
async def test_new_leader_waits_for_all_shards_except_those_of_its_predecessor(
    monkeypatch, previous_leader, connected_names, expected
):
    monkeypatch.setattr(term, "time", SimpleNamespace(monotonic=lambda: 1000.0))
    process = SchedulerProcess(RECORDS["b"])
    process._main = Mock()
    for epoch, leader in enumerate((previous_leader, "b"), 1):
        view = messages.ClusterView(list(RECORDS.values()), RECORDS[leader], epoch, set(), set(), 3)
        process._receive_message(view)
    new_term = process._term
    monkeypatch.setattr(new_term._workers, "list_reports", list)
    for key in WORKER_KEYS:
        new_term._scheduler.handle_event(events.WorkerJoined(key, WorkerStatus(1 << 30, 0), []), 0.0)
    for name in connected_names:
        connection = Mock()
        new_term._shards.receive_event(connection, messages.ShardHello(f"{name}/0", 2, 1 << 30))
        for key in WORKER_KEYS:
            new_term._shards.receive_event(connection, messages.LinkChanged(key, True))
    new_term._scheduler.advance(1000.0)
    new_term._report_fleet()
    new_term.close()
    assert process._main.send_message.call_args.args[0].is_settled == expected


@pytest.mark.parametrize(("was_deposed", "expected"), [(True, "bca"), (False, "bac")])
async def test_deposed_leader_is_the_last_choice_for_chunks(tmp_path, was_deposed, expected):
    CertificateAuthority.create(tmp_path / "authority").issue(tmp_path / "b", "coordinator", "b", ["b"])
    config = CoordinatorConfig(
        name="b",
        endpoint=RECORDS["b"].endpoint,
        credential_directory=tmp_path / "b",
        data_directory=tmp_path,
        collusion_threshold=1,
    )
    shard = Shard(config, 0)
    try:
        for names in ("abc", "bc", "bca") if was_deposed else ("abc", "bca"):
            records = [RECORDS[name] for name in names]
            shard._apply_view(messages.ClusterView(records, records[0], ord(names[0]), set(), set(), 3))
        router = shard._chunks.router
        router.peers["c"].chosen_at = 1.0
        assert "".join(peer.record.name for peer in router.order_peers(["b"])) == expected
    finally:
        await shard._chunks.close()
