"""The copies of a restore's chunks, after replaced disks and after a repetition."""

import asyncio
from collections import Counter
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

import privmm
from privmm.client import backup, chunk_copies
from privmm.deploy import fleet
from tests.cluster.support import start_cluster
from tests.deploy.test_backup import list_chunk_files, wipe_coordinators
from tests.waiting import wait_until

MATRIX_COUNT = 24


@pytest.fixture
def cluster(tmp_path):
    """An empty cluster, with its backup in `tmp_path`."""
    with start_cluster(3, 1, coordinators=3) as started:
        client = started.connect()
        for index in range(MATRIX_COUNT):
            client.upload([[index]], name=f"m{index}")
        client.create_backup(tmp_path / "backup")
        wipe_coordinators(started)
        wait_until(lambda: client.get_cluster_status().replication.is_healthy)
        yield started


def list_complete_files(cluster):
    """Omit the temporary files of a repair in progress."""
    return [path for path in list_chunk_files(cluster) if path.suffix != ".tmp"]


def check_matrices(client):
    one = client.upload([[1]])
    jobs = [client.submit(one, f"m{index}") for index in range(MATRIX_COUNT)]
    assert [job.result(120).item() for job in jobs] == list(range(MATRIX_COUNT))


@pytest.mark.parametrize("is_silent", [False, True])
def test_restore_uploads_the_chunks_of_replaced_disks_again(cluster, tmp_path, monkeypatch, is_silent):
    if is_silent:
        monkeypatch.setattr(chunk_copies, "COPIES_PATH", "/v1/absent")
    client, split_entries = cluster.connect(), backup._split_entries
    chunk_ids = {path.name for path in (tmp_path / "backup" / backup.CHUNK_DIRECTORY_NAME).iterdir()}

    def delete_copies_and_split(entries):
        monkeypatch.setattr(backup, "_split_entries", split_entries)
        for path in list_complete_files(cluster):
            if path.name in sorted(chunk_ids)[::2]:
                path.unlink()
        return split_entries(entries)

    monkeypatch.setattr(backup, "_split_entries", delete_copies_and_split)
    client.restore_backup(tmp_path / "backup")
    assert backup._split_entries is split_entries
    assert {path.name for path in list_complete_files(cluster)} == chunk_ids
    check_matrices(client)


def test_repeated_restore_adds_only_the_missing_copies(cluster, tmp_path, monkeypatch):
    client = cluster.connect()
    with monkeypatch.context() as patch, pytest.raises(privmm.PrivmmError, match="interrupted"):
        patch.setattr(backup, "_split_entries", Mock(side_effect=privmm.PrivmmError("interrupted")))
        client.restore_backup(tmp_path / "backup")
    paths = list_complete_files(cluster)
    lost_id, upload_frame = paths[0].name, Mock(wraps=backup._upload_frame)
    for path in paths:
        if path.name == lost_id:
            path.unlink()
    monkeypatch.setattr(backup, "_upload_frame", upload_frame)
    client.restore_backup(tmp_path / "backup")
    all_ids = {path.name for path in paths}
    assert {call.args[1] for call in upload_frame.call_args_list} == {lost_id} < all_ids
    wait_until(lambda: client.get_cluster_status().replication.is_healthy)
    cluster.coordinators[0].kill()
    check_matrices(client)


def test_restore_repeated_after_an_interrupted_upload_adds_no_third_copy(cluster, tmp_path, monkeypatch):
    client, map_concurrently = cluster.connect(), backup.map_concurrently

    async def upload_and_interrupt(*arguments):
        await map_concurrently(*arguments)
        raise privmm.PrivmmError("interrupted")

    async def run_without_hold_release(transport, step):
        """A killed process does not release its hold."""
        hold_id = "0" * 32
        await transport.request("PUT", backup.create_path("holds", hold_id), None)
        await transport.refresh_coordinators()
        await step(hold_id)

    for _ in range(2):
        with monkeypatch.context() as patch, pytest.raises(privmm.PrivmmError, match="interrupted"):
            patch.setattr(backup, "map_concurrently", upload_and_interrupt)
            patch.setattr(backup, "_run_with_hold", run_without_hold_release)
            client.restore_backup(tmp_path / "backup")
    client.restore_backup(tmp_path / "backup")
    copy_counts = Counter(path.name for path in list_complete_files(cluster))
    assert Counter(copy_counts.values()) == {2: MATRIX_COUNT}


def test_restore_succeeds_if_no_coordinator_reports_its_copies(cluster, tmp_path, monkeypatch):
    monkeypatch.setattr(chunk_copies, "COPIES_PATH", "/v1/absent")
    client = cluster.connect()
    client.restore_backup(tmp_path / "backup")
    check_matrices(client)


def test_repeated_restore_repairs_single_copies_before_it_finishes(cluster, tmp_path, monkeypatch):
    """Another upload would give some chunks a third copy, and a finish before the repair leaves them one."""
    client = cluster.connect()
    with monkeypatch.context() as patch, pytest.raises(privmm.PrivmmError, match="interrupted"):
        patch.setattr(backup, "_split_entries", Mock(side_effect=privmm.PrivmmError("interrupted")))
        client.restore_backup(tmp_path / "backup")
    kept_paths = {path.name: path for path in list_complete_files(cluster)}
    for path in set(list_complete_files(cluster)) - set(kept_paths.values()):
        path.unlink()
    monkeypatch.setattr(backup, "_upload_frame", upload_frame := Mock(wraps=backup._upload_frame))
    client.restore_backup(tmp_path / "backup")
    copy_counts = Counter(path.name for path in list_complete_files(cluster))
    assert not upload_frame.called
    assert copy_counts.keys() == kept_paths.keys() and min(copy_counts.values()) >= 2
    check_matrices(client)


def simulate_repair(monkeypatch, count_missing_copies, holders=("a", "b"), is_silent=False):
    """Return the counts of polls and of missing copies. In each listing's 10 s, b gains one of 8 chunks."""
    chunk_ids, poll_count = [f"chunk{index}" for index in range(8)], 0

    async def get_status(*arguments):
        replication = SimpleNamespace(chunk_count=8, under_replicated_count=count_missing_copies(poll_count))
        return SimpleNamespace(replication=replication)

    def list_copies(*arguments):
        nonlocal poll_count
        poll_count += 1
        return {"a": set(chunk_ids), "b": None if is_silent else set(chunk_ids[:poll_count])}

    monkeypatch.setattr(backup, "list_copies", AsyncMock(side_effect=list_copies))
    monkeypatch.setattr(backup, "time", SimpleNamespace(monotonic=lambda: 10 * poll_count))
    monkeypatch.setattr(backup, "_REPAIR_POLL_INTERVAL_S", 0)
    _, count = asyncio.run(
        backup._wait_for_repair(Mock(request=get_status), dict.fromkeys(chunk_ids, holders))
    )
    return poll_count, count


@pytest.mark.parametrize("count", [8, 0], ids=["uncommitted_repair", "pending_inventory"])
def test_restore_waits_for_copies_that_the_status_does_not_show(monkeypatch, count):
    assert simulate_repair(monkeypatch, lambda poll_count: count * (poll_count < 8)) == (8, 0)


def test_restore_waits_if_a_holder_leaves_during_the_listing(monkeypatch):
    assert simulate_repair(monkeypatch, lambda poll_count: 8 * (poll_count == 1), is_silent=True) == (2, 0)


def test_restore_accepts_repaired_copies_on_a_silent_coordinator(monkeypatch):
    assert simulate_repair(monkeypatch, lambda poll_count: 0, ("a",), is_silent=True)[1] == 0


def test_restore_reports_a_stalled_repair_and_resumes_the_cluster(cluster, tmp_path, monkeypatch, run_cli):
    async def omit_second_copies(transport, chunk_ids, **options):
        copies = await chunk_copies.list_copies(transport, chunk_ids)
        return {name: set(chunk_ids if name == min(copies) else ()) for name in copies}

    monkeypatch.setattr(backup, "list_copies", omit_second_copies)
    monkeypatch.setattr(backup, "_REPAIR_STALL_TIMEOUT_S", 0)
    monkeypatch.setattr(fleet, "restore_renewals", restore_renewals := Mock(wraps=fleet.restore_renewals))
    monkeypatch.setenv("PRIVMM_DIRECTORY", str(cluster.data_directory))
    result = run_cli("cluster", "restore", tmp_path / "backup", exit_code=1)
    assert f"{MATRIX_COUNT} chunks lack a second copy" in result.output
    restore_renewals.assert_called_once()
    check_matrices(cluster.connect())
