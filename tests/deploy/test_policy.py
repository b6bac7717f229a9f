"""The collusion threshold, the entropy device and the holder ratio are state of the cluster."""

import asyncio
import json

import numpy as np
import pytest
from click.testing import CliRunner

import privmm
from privmm.cli.main import root_group
from privmm.config import CoordinatorConfig, Endpoint, EtcdConfig, Policy
from privmm.coordinator.control.access.policy import admit_coordinator
from privmm.metadata.access_records import POLICY_KEY, AdmissionRecord, get_policy
from privmm.metadata.catalog import Catalog
from privmm.metadata.records import InventoryRecord, SharingSetRecord
from privmm.metadata.sqlite import SqliteStore
from privmm.protocol.operations_api import ClusterPolicy
from tests.cluster.support import (
    SMALL_SHARD_MEMORY_BYTES,
    check_result,
    draw_inputs,
    start_cluster,
    start_slow_job,
)


@pytest.fixture
async def catalog(tmp_path):
    store = SqliteStore(tmp_path / "metadata.sqlite")
    catalog = Catalog(store)
    await catalog.start()
    yield catalog
    await catalog.close()
    await store.close()


def create_config(name, collusion_threshold, **fields):
    endpoint = Endpoint("127.0.0.1", 1)
    return CoordinatorConfig(
        name=name,
        endpoint=endpoint,
        credential_directory="credential",
        data_directory="data",
        collusion_threshold=collusion_threshold,
        etcd=EtcdConfig(credential_directory="credential", members=dict.fromkeys("abc", endpoint)),
        **fields,
    )


def edit_store(cluster, edit):
    """Call the coroutine function `edit` on the catalog of a stopped coordinator."""

    async def run_edit():
        store = SqliteStore(cluster.coordinators[0].config.data_directory / "metadata.sqlite")
        catalog = Catalog(store)
        await catalog.start()
        result = await edit(catalog)
        await catalog.close()
        await store.close()
        return result

    return asyncio.run(run_edit())


async def list_mask_counts(catalog):
    partitions = [record.partition for record in catalog.get_all(SharingSetRecord).values()]
    return [partition.code.get_mask_count(partition.side) for partition in partitions]


@pytest.mark.parametrize(
    ("line", "setting"),
    [
        ("collusion_threshold = 1", "collusion_threshold"),
        ("collusion_threshold = 3", "collusion_threshold"),
        ('collusion_threshold = 2\nentropy_device = "/dev/urandom"', "entropy_device"),
    ],
)
def test_a_coordinator_with_an_edited_file_refuses_to_serve(line, setting):
    with start_cluster(0, 2) as cluster:
        [coordinator] = cluster.coordinators
        text = coordinator.config_path.read_text()
        coordinator.config_path.write_text(text.replace("collusion_threshold = 2", line))
        for wipe in (False, True):
            coordinator.restart(wipe)
            with pytest.raises(
                privmm.ClusterUnavailableError, match=f"(?s)exited.*disagrees.*change {setting}"
            ):
                cluster.wait_until_ready()
        coordinator.config_path.write_text(text)
        coordinator.restart()
        cluster.wait_until_ready()


def test_set_policy_raises_the_threshold_and_deletes_weaker_sharings(tmp_path):
    a, b, expected = draw_inputs(0, 30, 20, 10)
    with start_cluster(7, 1, data_directory=tmp_path) as cluster:
        client, [coordinator] = cluster.connect(), cluster.coordinators
        inputs, old_text = (client.upload(a), client.upload(b)), coordinator.config_path.read_text()
        check_result(client.submit(*inputs), expected)
        arguments = ["cluster", "set-policy", "-d", str(tmp_path), "-T"]
        assert CliRunner().invoke(root_group, [*arguments, "3"]).exit_code == 0
        assert coordinator.config.collusion_threshold == 3
        assert json.loads((tmp_path / "cluster.json").read_text())["collusion_threshold"] == 3
        [event] = client.get_overview().audit_events
        assert (event.action, event.actor) == ("set_policy", "operator")
        assert event.detail == "collusion_threshold from 1 to 3"
        result = CliRunner().invoke(root_group, [*arguments, "2"])
        assert result.exit_code == 1 and "--allow-weaker" in result.output
        coordinator.kill()
        assert edit_store(cluster, list_mask_counts) == []
        coordinator.config_path.write_text(old_text)  # As on a machine whose file nobody has updated.
        coordinator.start()
        cluster.wait_until_ready()
        assert client.get_cluster_status().collusion_threshold == 3
        check_result(client.submit(*inputs), expected)
        coordinator.kill()
        assert edit_store(cluster, list_mask_counts) == [3, 3]


def test_a_store_without_a_policy_adopts_the_threshold_of_its_sharings():
    async def delete_policy(catalog):
        keys = POLICY_KEY, (AdmissionRecord, "coordinator-0"), (InventoryRecord, "coordinator-0")
        await catalog.transact({}, dict.fromkeys(keys))

    with start_cluster(5, 2) as cluster:
        client, [coordinator] = cluster.connect(), cluster.coordinators
        check_result(client.submit(client.upload([[2]]), client.upload([[3]])), np.array([[6]]))
        coordinator.kill()
        edit_store(cluster, delete_policy)
        (coordinator.config.credential_directory / "access-state.json").unlink()
        text = coordinator.config_path.read_text()
        coordinator.config_path.write_text(text.replace("collusion_threshold = 2", "collusion_threshold = 1"))
        coordinator.start()
        assert client.get_cluster_status().collusion_threshold == 2


def test_a_reopened_local_cluster_takes_new_policy_arguments(tmp_path):
    with start_cluster(0, 1, data_directory=tmp_path) as cluster:
        assert cluster.connect().get_policy() == ClusterPolicy(collusion_threshold=1, max_holder_ratio=1.25)
    expected = ClusterPolicy(collusion_threshold=1, entropy_device="/dev/urandom", max_holder_ratio=1)
    for options in ({"entropy_device": "/dev/urandom", "max_holder_ratio": 1}, {}):
        with start_cluster(0, 1, data_directory=tmp_path, **options) as cluster:
            client = cluster.connect()
            assert client.get_policy() == expected
            for change in (
                {"max_holder_ratio": 0.9},
                {"collusion_threshold": 0},
                {"entropy_device": "a"},
                {"entropy_device": "/absent"},
            ):
                with pytest.raises(privmm.InvalidInputError, match=next(iter(change))):
                    client.set_policy(allow_weaker=True, **change)
            with pytest.raises(privmm.InvalidInputError, match="weakens privacy"):
                client.set_policy(entropy_device=None)
    for ratio in (0.5, float("nan"), float("inf"), "2"):
        with pytest.raises(privmm.InvalidInputError, match="max_holder_ratio"):
            start_cluster(0, 1, max_holder_ratio=ratio)


@pytest.mark.parametrize("order", ["abc", "bca", "cab"])
async def test_upgraded_coordinators_adopt_the_strictest_of_their_files(catalog, order):
    inventory = InventoryRecord(registration_revision=1, missing_chunk_count=0)
    await catalog.transact({}, {(InventoryRecord, name): inventory for name in order})
    configs = {
        "a": create_config("a", 1),
        "b": create_config("b", 2),
        "c": create_config("c", 1, entropy_device="/dev/hwrng"),
    }
    for name in order * 2:
        await admit_coordinator(configs[name], catalog)
    assert get_policy(catalog) == Policy(collusion_threshold=2, entropy_device="/dev/hwrng")


async def test_a_new_coordinator_must_agree(catalog):
    await admit_coordinator(create_config("a", 2), catalog)
    for config in (create_config("b", 1), create_config("added", 1), create_config("added", 3)):
        with pytest.raises(privmm.InvalidInputError, match=r"collusion_threshold from . to 2"):
            await admit_coordinator(config, catalog)
    await admit_coordinator(create_config("added", 2), catalog)
    assert get_policy(catalog).collusion_threshold == 2


def test_a_job_that_runs_during_set_policy_continues_at_the_new_threshold():
    with start_cluster(9, 1, shard_memory_bytes=SMALL_SHARD_MEMORY_BYTES) as cluster:
        client = cluster.connect()
        job, expected = start_slow_job(client, cluster.workers, 0)
        client.set_policy(collusion_threshold=3)
        assert not job.done()
        check_result(job, expected)
        cluster.coordinators[0].kill()
        assert set(edit_store(cluster, list_mask_counts)) == {3}


def test_the_data_path_is_stored_beside_the_privacy_policy(tmp_path):
    with start_cluster(0, 1, data_directory=tmp_path) as cluster:
        client = cluster.connect()
        assert client.set_policy(data_path="direct").data_path == "direct"
        assert client.set_policy(max_holder_ratio=1.125).data_path == "direct"
        with pytest.raises(privmm.InvalidInputError, match="data_path"):
            client.set_policy(data_path="relay")
    with start_cluster(0, 1, data_directory=tmp_path) as cluster:
        assert cluster.connect().get_policy().data_path == "direct"
