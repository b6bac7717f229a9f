"""What a worker returns can make access stricter after a rollback, and can change nothing else."""

import contextlib
from functools import partial

import msgspec
import pytest

from privmm.config import Policy
from privmm.coordinator.control.access.access_replicas import AccessReplicator
from privmm.coordinator.control.access.exclusions import end_exclusion, exclude_worker
from privmm.coordinator.control.access.history import commit_access_change
from privmm.coordinator.control.access.policy import admit_coordinator
from privmm.coordinator.control.access.revocations import store_revocations
from privmm.deploy.coordinator import open_store
from privmm.metadata.access_records import POLICY_KEY, PolicyRecord, get_policy
from privmm.metadata.catalog import Catalog
from privmm.metadata.fleet_records import ProvisionedWorkerRecord
from privmm.metadata.records import ExclusionRecord, RevocationRecord
from privmm.protocol.identity import ISSUER_KEY_FILE_NAME
from privmm.protocol.messages import MAX_ACCESS_REPLICA_BYTES, AccessReplica
from privmm.protocol.operations_api import Revocation
from tests.metadata.test_membership import create_config

EXCLUSION = ExclusionRecord(worker_name="liar", excluded_at=1.0, evidence="a wrong piece")


@pytest.fixture
async def open_coordinator(tmp_path):
    """Each call gives a new store. Calls with equal keys are histories of one cluster."""
    async with contextlib.AsyncExitStack() as stack:

        async def open_next_coordinator(name, issuer_key=b"key"):
            config = create_config(tmp_path / name, name)
            catalog = Catalog(await stack.enter_async_context(open_store(config)))
            (config.credential_directory / ISSUER_KEY_FILE_NAME).write_bytes(issuer_key)
            await catalog.start()
            stack.push_async_callback(catalog.close)
            await admit_coordinator(config, catalog)
            return catalog, AccessReplicator(config, catalog, lambda: True)

        yield open_next_coordinator


async def merge_replica(replicator, replica):
    if state := replicator.find_missing_state(replica):
        await replicator.merge_state(state)


async def store_policy(catalog, changed_at, collusion_threshold, max_holder_ratio=2.0):
    policy = Policy(collusion_threshold=collusion_threshold, max_holder_ratio=max_holder_ratio)
    await catalog.transact({}, {POLICY_KEY: PolicyRecord(policy=policy, changed_at=changed_at)})


async def test_old_replica_undoes_no_later_change(open_coordinator):
    catalog, replicator = await open_coordinator("a")
    await exclude_worker(catalog, EXCLUSION)
    await store_policy(catalog, 1.0, 5)
    await store_revocations(catalog, [Revocation("a1", "client", "alice", lapses_at=1.0)], "operator")
    replica = replicator.create_replica()
    await commit_access_change(catalog, partial(end_exclusion, "liar", "operator", ""))
    await store_policy(catalog, 2.0, 3)
    await catalog.transact({}, {(RevocationRecord, "a1"): None})
    revision = await catalog.store.get_revision()
    await merge_replica(replicator, replica)
    assert await catalog.store.get_revision() == revision


async def test_replica_relaxes_nothing_after_a_rollback(open_coordinator):
    (later, later_replicator), (image, replicator) = [await open_coordinator(name) for name in "ab"]
    for catalog in (later, image):
        await exclude_worker(catalog, EXCLUSION)
        await store_policy(catalog, 1.0, 5)
    await commit_access_change(later, partial(end_exclusion, "liar", "operator", ""))
    await store_policy(later, 2.0, 3, 1.5)
    await merge_replica(replicator, later_replicator.create_replica())
    assert get_policy(image) == Policy(collusion_threshold=5, max_holder_ratio=1.5)
    assert image.get(ExclusionRecord, "liar") == EXCLUSION


async def test_replica_is_unreadable_and_a_changed_or_foreign_one_is_ignored(open_coordinator):
    source, source_replicator = await open_coordinator("a")
    await exclude_worker(source, EXCLUSION)
    data = source_replicator.create_replica().data
    assert b"liar" not in data
    catalog, replicator = await open_coordinator("b")
    for invalid in (b"", data[:5], data[:20], data[:-1], data[:-1] + bytes([data[-1] ^ 1])):
        await merge_replica(replicator, AccessReplica(invalid))
    foreign, foreign_replicator = await open_coordinator("c", b"another key")
    await merge_replica(foreign_replicator, AccessReplica(data))
    assert not catalog.get_all(ExclusionRecord)
    assert not foreign.get_all(ExclusionRecord)
    await merge_replica(replicator, AccessReplica(data))
    assert catalog.get(ExclusionRecord, "liar") == EXCLUSION


async def test_large_state_keeps_the_revocations_of_clients_and_the_newest_of_workers(open_coordinator):
    (source, source_replicator), (catalog, replicator) = [await open_coordinator(name) for name in "ab"]
    serials = [f"{(1 << 158) + index:x}" for index in range(2000)]
    workers = [Revocation(serial, "worker", f"worker-{serial[-4:]}", 1e12) for serial in serials]
    await store_revocations(source, [Revocation("a1", "client", "alice"), *workers], "operator")
    encoded = msgspec.msgpack.encode(source_replicator.create_replica())
    await merge_replica(replicator, msgspec.msgpack.decode(encoded, type=AccessReplica))
    assert {"a1", *serials[-300:]} <= catalog.get_all(RevocationRecord).keys()
    assert serials[0] not in catalog.get_all(RevocationRecord)


async def test_replica_fits_its_message_with_any_number_of_provisioned_workers(open_coordinator):
    catalog, replicator = await open_coordinator("a")
    record = ProvisionedWorkerRecord(
        point=1, serial="a" * 38, issued_at=1, token_expires_at=1e12, changed_at=1
    )
    for start in range(0, 1000, 100):
        await catalog.transact({}, {(type(record), f"w{start + index}"): record for index in range(100)})
    assert len(replicator.create_replica().data) <= MAX_ACCESS_REPLICA_BYTES
