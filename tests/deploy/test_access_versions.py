"""Clients, the cluster directory and tokens tell restored coordinators that they lack a change of access."""

import shutil
import threading
from pathlib import Path

import pytest

import privmm
from privmm.deploy.credentials.tokens import decode_token
from privmm.deploy.enrollment import join_cluster
from privmm.deploy.local.nodes import Node
from privmm.metadata.access_records import HISTORY_NAME, AccessHistoryRecord
from privmm.protocol import access_versions
from tests.api.harness import Harness
from tests.cluster.support import check_result, list_events, start_cluster
from tests.deploy.helpers import enroll_node, send_request
from tests.deploy.test_image_restore import save_images
from tests.deploy.test_join import create_tokens
from tests.deploy.test_rollback import get_statuses, restore_disks, stop_nodes
from tests.waiting import wait_until

COMMAND = "privmm cluster confirm-access"


def restore_images(cluster):
    stop_nodes(cluster.coordinators)
    restore_disks(cluster.coordinators, ".")
    for node in cluster.coordinators:
        Node.start(node)  # An image lacks the cluster directory's later revocations.json.


def is_suspended(client):
    return any(COMMAND in problem for problem in client.get_cluster_status().problems)


def check_refusal(profile):
    with privmm.Client.from_file(profile, retry_timeout_s=120) as client:
        assert is_suspended(client)
        port = client.config.coordinators[0].port
        status, body = send_request(client.config.credential_directory, port, "POST", "/v1/jobs")
    assert status == 503 and COMMAND.encode() in body


def test_job_in_an_image_waits_for_the_confirmation_and_runs_at_the_later_threshold(run_cli):
    with start_cluster(5, 1) as cluster:
        client, [node] = cluster.connect(), cluster.coordinators
        alice = enroll_node(run_cli, cluster, "client", "alice")
        stop_nodes(cluster.workers)
        wait_until(lambda: not client.get_cluster_status().worker_counts["active"])
        job = client.submit(matrix := client.upload([[7]]), matrix)
        save_images(cluster)
        client.set_policy(collusion_threshold=2)
        run_cli("credential", "revoke", "client", "alice", "-d", cluster.data_directory)
        restore_images(cluster)
        check_refusal(cluster.profile_path)
        for worker in cluster.workers:
            worker.restart(wipe=True)
        wait_until(lambda: client.get_cluster_status().usable_worker_count == 5)
        assert not list_events(node, "job_started")
        run_cli("cluster", "confirm-access", "-d", cluster.data_directory)
        assert check_result(job, [[49]]).collusion_threshold == 2
        wait_until(lambda: get_statuses(node, alice) == (403, 403))


@pytest.mark.parametrize("coordinator_count", [1, 3])
def test_operator_whose_revocation_was_lost_neither_confirms_nor_keeps_a_lower_threshold(
    run_cli, coordinator_count
):
    with start_cluster(0, 3, coordinators=coordinator_count) as cluster:
        alice = enroll_node(run_cli, cluster, "client", "alice", "--role", "operator")
        save_images(cluster)
        run_cli("credential", "revoke", "client", "alice", "-d", cluster.data_directory)
        restore_images(cluster)
        with privmm.Client.from_file(alice, retry_timeout_s=120) as revoked_client:
            revoked_client.set_policy(collusion_threshold=1, allow_weaker=True)  # No node knows better yet.
            client = cluster.connect()
            assert is_suspended(client)
            with pytest.raises(privmm.ClusterUnavailableError, match="is revoked"):
                revoked_client.confirm_access()
        assert is_suspended(client) and client.get_policy().collusion_threshold == 3


def test_loss_that_is_reported_after_the_confirmation_raises_the_threshold_once(run_cli):
    with start_cluster(0, 1) as cluster:
        alice = enroll_node(run_cli, cluster, "client", "alice", "--role", "operator")
        client = cluster.connect()
        save_images(cluster)
        client.set_policy(collusion_threshold=2)
        with privmm.Client.from_file(alice) as later_client:
            later_client.set_policy(collusion_threshold=3)
        shutil.copytree(alice, "copy of alice")
        restore_images(cluster)
        client.confirm_access()
        client.set_policy(max_holder_ratio=1.2)  # The stored policy is now dated after the lost one.
        for profile, expected_threshold in ((alice, 3), ("copy of alice", 2)):
            with privmm.Client.from_file(profile) as later_client:
                assert later_client.get_policy().collusion_threshold == expected_threshold
            client.set_policy(collusion_threshold=2, allow_weaker=True)
        assert not is_suspended(client)


def test_client_with_a_read_only_profile_remembers_the_version(run_cli, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    write_private_file = access_versions.write_private_file

    def write_outside_profiles(path, *arguments, **options):
        if "alice" in path.parts:  # File modes would not stop root.
            raise PermissionError(path)
        write_private_file(path, *arguments, **options)

    with start_cluster(0, 1) as cluster:
        alice = enroll_node(run_cli, cluster, "client", "alice", "--role", "operator")
        monkeypatch.setattr(access_versions, "write_private_file", write_outside_profiles)
        save_images(cluster)
        with privmm.Client.from_file(alice) as client:
            client.revoke_certificate("a1")
        restore_images(cluster)
        with monkeypatch.context() as patch:
            patch.setenv("XDG_STATE_HOME", str(tmp_path / "another user"))
            client = cluster.connect()
        for serial in ("b1", "b2", "b3"):  # These would pass a counter of changes.
            client.revoke_certificate(serial)
        assert not is_suspended(client)
        check_refusal(alice)


def test_new_token_suspends_restored_coordinators_until_the_confirmation(run_cli):
    with start_cluster(0, 1) as cluster:
        alice, bob = (
            enroll_node(run_cli, cluster, "client", name, "--role", "operator") for name in ("alice", "bob")
        )
        client, options = privmm.Client.from_file(bob), ("-d", cluster.data_directory)
        save_images(cluster)
        run_cli("cluster", "set-policy", "-T", 3, "--profile", alice, *options)
        restore_images(cluster)
        assert not is_suspended(client)
        [token] = create_tokens(run_cli, *options)
        thread = threading.Thread(target=join_cluster, args=(decode_token(token), Path("new")), daemon=True)
        thread.start()
        wait_until(lambda: is_suspended(client))
        assert client.get_policy().collusion_threshold == 3
        client.confirm_access()
        thread.join(120)
        actions = [event.action for event in client.list_audit_events()]
        assert actions[-3:] == ["report_rollback", "confirm_access", "join"]


@pytest.mark.parametrize("has_later_change", [False, True])
def test_backup_resumes_new_machines_unless_it_lacks_a_change(has_later_change):
    with start_cluster(0, 1) as cluster:
        client, [node] = cluster.connect(), cluster.coordinators
        matrix = client.upload([[7]])
        client.revoke_certificate("a1")
        client.create_backup("backup")
        if has_later_change:
            client.revoke_certificate("a2")
        node.kill()
        shutil.rmtree(node.config.data_directory)
        (node.config.credential_directory / "access-state.json").unlink()
        node.start()
        cluster.wait_until_ready()
        assert is_suspended(client)
        client.restore_backup("backup")
        assert is_suspended(client) == has_later_change
        client.confirm_access()
        assert client.list_matrices() == [matrix]


@pytest.mark.parametrize("is_same_cluster", [True, False])
def test_restore_takes_the_horizon_only_from_a_backup_of_its_own_cluster(tmp_path, is_same_cluster):
    key, history = (AccessHistoryRecord, HISTORY_NAME), AccessHistoryRecord(numbers={"b": 9}, horizon=5)
    reported = AccessHistoryRecord(lost_numbers={"idle": 3, "b" if is_same_cluster else "c": 4})
    with Harness(tmp_path / "old", 1) as old, Harness(tmp_path / "new", 1) as new:
        old.run(old.catalog.transact({}, {key: history}))
        old.connect().create_backup(tmp_path / "backup")
        new.run(new.catalog.transact({}, {key: reported}))
        new.connect().restore_backup(tmp_path / "backup")
        assert is_suspended(new.connect()) != is_same_cluster
