"""Which access versions a metadata store includes, and what their holders keep."""

import asyncio
import copy
import random
import time

import pytest

from privmm.coordinator.control.access import history
from privmm.coordinator.control.access.exclusions import exclude_worker
from privmm.coordinator.control.access.revocations import store_revocations
from privmm.coordinator.control.access.versions import VersionChecker
from privmm.metadata.access_records import (
    MAX_WRITER_COUNT,
    JoinRecord,
    get_access_history,
    get_policy,
    has_lost_access_changes,
)
from privmm.metadata.catalog import Catalog
from privmm.metadata.records import ExclusionRecord
from privmm.protocol.access_versions import AccessVersionStore, format_version
from privmm.protocol.operations_api import Revocation
from tests.coordinator.test_access_replicas import EXCLUSION, merge_replica, open_coordinator, store_policy

__all__ = ["open_coordinator"]


async def open_checker(open_coordinator, *arguments):
    catalog, replicator = await open_coordinator(*arguments)
    return catalog, replicator, VersionChecker(replicator._config, catalog)


async def test_forged_or_foreign_version_stops_nothing(open_coordinator):
    catalog, _, checker = await open_checker(open_coordinator, "a")
    other_catalog, _, other_checker = await open_checker(open_coordinator, "b", b"another cluster")
    await store_revocations(other_catalog, [Revocation("a1")], "operator")
    await checker.check_versions(["9" * 99, "", "\udcff", other_checker.encode_current_version()], "liar")
    assert not has_lost_access_changes(catalog)


async def test_lagging_mirror_records_no_loss(open_coordinator):
    catalog, replicator, checker = await open_checker(open_coordinator, "a")
    mirror = Catalog(catalog.store)
    await mirror._load_snapshot()
    await store_revocations(catalog, [Revocation("a1")], "operator")
    expected, lagging_checker = get_access_history(catalog), VersionChecker(replicator._config, mirror)
    check = lagging_checker.check_versions([checker.encode_current_version()], "alice")
    await asyncio.gather(check, mirror.start())
    await mirror.close()
    await catalog.synchronize()
    assert get_access_history(catalog) == expected


async def test_old_version_stops_nothing_after_many_restarts_and_a_lower_threshold(open_coordinator):
    catalog, _, checker = await open_checker(open_coordinator, "a")
    await store_policy(catalog, 1.0, 5)
    versions = []
    for index in range(1, MAX_WRITER_COUNT + 10):
        await store_revocations(catalog, [Revocation(f"{index:x}")], "operator")
        versions.append(checker.encode_current_version())
        del history._writers[catalog]
    await store_policy(catalog, 2.0, 3)
    await checker.check_versions(versions, "liar")
    assert len(get_access_history(catalog).numbers) == MAX_WRITER_COUNT
    assert (has_lost_access_changes(catalog), get_policy(catalog).collusion_threshold) == (False, 3)


async def test_replica_ends_a_suspension_unless_it_lacks_a_used_token(open_coordinator):
    catalog, replicator, checker = await open_checker(open_coordinator, "a")
    restored, restored_replicator, restored_checker = await open_checker(open_coordinator, "b")

    async def is_suspended_after_merge():
        await restored_checker.check_versions([checker.encode_current_version()], "alice")
        assert has_lost_access_changes(restored) and restored_checker.encode_current_version() is None
        await merge_replica(restored_replicator, replicator.create_replica())
        return has_lost_access_changes(restored)

    await store_revocations(catalog, [Revocation("a1")], "operator")
    assert not await is_suspended_after_merge()
    join = JoinRecord(public_key=b"", joined_at=0.0, expires_at=2.0**40)
    await history.commit_access_change(catalog, lambda transaction: transaction.put("b1", join))
    assert await is_suspended_after_merge()


async def test_replica_with_a_lost_change_undoes_a_threshold_that_was_lowered_without_it(open_coordinator):
    (catalog, replicator), (restored, restored_replicator) = [await open_coordinator(name) for name in "ab"]
    await store_policy(catalog, 1.0, 5)
    await store_revocations(catalog, [Revocation("a1", "client", "alice")], "operator")
    await store_policy(restored, 2.0**40, 1)
    await merge_replica(restored_replicator, replicator.create_replica())
    assert get_policy(restored).collusion_threshold == 5


async def test_exclusion_passes_waiting_joins(open_coordinator):
    catalog, _ = await open_coordinator("a")
    join = JoinRecord(public_key=b"", joined_at=0.0, expires_at=2.0**40)
    joins = [
        history.commit_join(catalog, lambda transaction, serial=serial: transaction.put(serial, join))
        for serial in map(str, range(20))
    ]
    await asyncio.gather(*joins, exclude_worker(catalog, EXCLUSION))
    assert catalog.get_revision(ExclusionRecord, "liar") < catalog.get_revision(JoinRecord, "1")


async def test_first_replica_with_an_exclusion_ends_a_suspension_for_it(open_coordinator):
    catalog, replicator, checker = await open_checker(open_coordinator, "a")
    restored, restored_replicator, restored_checker = await open_checker(open_coordinator, "b")
    replicas = []
    catalog.subscribe(lambda *_: replicas.append(replicator.create_replica()))
    await exclude_worker(catalog, EXCLUSION)
    await restored_checker.check_versions([checker.encode_current_version()], "alice")
    await merge_replica(restored_replicator, replicas[0])
    assert not has_lost_access_changes(restored)


async def test_equal_state_gives_an_equal_replica(open_coordinator):
    _, replicator = await open_coordinator("a")
    assert replicator.create_replica() == replicator.create_replica()


def test_late_reply_keeps_the_version_that_another_process_has_saved(tmp_path):
    (tmp_path / "ca.pem").write_text(str(tmp_path))
    first, second = AccessVersionStore(tmp_path), AccessVersionStore(tmp_path)
    first.replace_versions([], "old")
    sent_versions = first.load_versions()
    second.replace_versions(second.load_versions(), "lost")
    first.replace_versions(sent_versions, "restored")
    assert AccessVersionStore(tmp_path).load_versions() == {"lost", "restored"}


def test_replies_in_any_order_leave_one_file_for_each_writer(tmp_path):
    (tmp_path / "ca.pem").write_text(str(tmp_path))
    versions = [format_version(writer_id, number, "text") for writer_id in "abc" for number in range(40)]
    for version in random.Random(0).sample(versions, len(versions)):
        AccessVersionStore(tmp_path).replace_versions([], version)
    assert AccessVersionStore(tmp_path).load_versions() == set(versions[39::40])


async def test_change_after_a_resumed_memory_snapshot_hides_no_loss(open_coordinator, monkeypatch):
    catalog, _, checker = await open_checker(open_coordinator, "a")
    resumed, _, resumed_checker = await open_checker(open_coordinator, "b")
    await store_revocations(catalog, [Revocation("a1")], "operator")
    history._writers[resumed] = copy.copy(history._get_writer(catalog))
    await store_revocations(catalog, [Revocation("a2")], "operator")
    restored_at = time.time() + 120
    monkeypatch.setattr(time, "time", lambda: restored_at)
    await exclude_worker(resumed, EXCLUSION)
    await resumed_checker.check_versions([checker.encode_current_version()], "alice")
    assert has_lost_access_changes(resumed)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a new store cannot order the two policies")
async def test_idle_client_passes_no_abandoned_policy_to_a_new_store(open_coordinator):
    catalog, _, checker = await open_checker(open_coordinator, "a")
    new_catalog, _, new_checker = await open_checker(open_coordinator, "b")
    versions = []
    for changed_at, threshold in ((1.0, 5), (2.0, 3)):
        await store_policy(catalog, changed_at, threshold)
        await store_revocations(catalog, [Revocation(f"a{threshold}")], "operator")
        versions.append(checker.encode_current_version())
    await store_policy(new_catalog, 0.0, 3)
    await new_checker.check_versions(reversed(versions), "alice")
    assert get_policy(new_catalog).collusion_threshold == 3
