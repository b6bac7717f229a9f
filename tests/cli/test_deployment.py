"""The steps of docs/operations.md, with every machine on loopback."""

import contextlib
import json
import shlex
import shutil
import stat
from pathlib import Path

import numpy as np
import psutil
import pytest

from privmm import Client
from privmm.cli.main import root_group
from privmm.config import CoordinatorConfig, load_config
from privmm.deploy.credentials.authority import CertificateAuthority
from privmm.deploy.ports import PortReserver
from tests.deploy.helpers import check_product, create_factors, get_worker_states, is_alive, list_process_tree
from tests.waiting import wait_until

UNIT_DIRECTORY = Path(__file__).parents[2] / "deploy/systemd"


@pytest.fixture
def addresses():
    with contextlib.closing(PortReserver()) as ports:
        yield [f"127.0.0.1:{ports.reserve_ports(6)}" for _ in range(4)]


def test_local_cluster_runs_between_up_and_down(run_cli, tmp_path):
    a, b, expected = create_factors(0)
    np.save("a.npy", a)
    np.save("b.npy", b)
    run_cli("cluster", "init", "--workers", 3, "--shard-count", 1)
    try:
        run_cli("cluster", "up")
        run_cli("cluster", "up")
        processes = list_process_tree(int((tmp_path / "data-home/privmm/cluster/cluster.pid").read_text()))
        run_cli("multiply", "a.npy", "b.npy", "-o", "c.npy")
        assert json.loads(run_cli("cluster", "status", "--json").stdout)["worker_counts"]["active"] == 3
    finally:
        run_cli("cluster", "down")
    np.testing.assert_array_equal(np.load("c.npy"), expected)
    assert not any(map(is_alive, processes[1:]))
    assert not processes[0].as_dict(["cmdline"])["cmdline"]  # Empty once the kernel has released its memory.
    assert "is not running" in run_cli("job", "list", exit_code=75).stderr
    assert "No cluster is running" in run_cli("cluster", "down").stdout


def test_up_reports_a_failure_of_the_background_process(run_cli):
    Path("notes.txt").touch()
    assert "not empty" in run_cli("cluster", "up", "-d", ".", exit_code=1).stderr


def test_relocated_nodes_form_a_cluster_that_grows_and_shrinks(run_cli, start_cli, addresses, monkeypatch):
    def start_node(role, directory):
        """Move the node's directory, so that any reference to the cluster directory fails."""
        machine = shutil.move(directory, f"machine-{Path(directory).name}")
        return start_cli(role, "run", "--config", machine, "--data-directory", f"{machine}-data")

    def count_connections():
        return [info.connected_worker_count for info in client.get_cluster_status().coordinators]

    monkeypatch.setenv("PRIVMM_DIRECTORY", "cluster")
    run_cli("cluster", "init", "-T", 1, *[f"--address={address}" for address in addresses[:3]])
    assert {stat.S_IMODE(path.stat().st_mode) for path in Path("cluster").rglob("*key.pem")} == {0o600}
    assert "separate machines" in run_cli("cluster", "up", exit_code=1).stderr
    coordinators = [
        start_node("coordinator", f"cluster/coordinators/coordinator-{index}") for index in range(3)
    ]
    worker_directories = run_cli("worker", "enroll", "--count", 4).stdout.split()
    workers = [start_node("worker", directory) for directory in worker_directories]
    with Client.from_file("cluster/clients/operator/client.toml", retry_timeout_s=120) as client:
        wait_until(lambda: count_connections() == [4, 4, 4])
        a, b, expected = create_factors(1)
        client.upload(a, name="a")
        client.upload(b, name="b")

        run_cli("credential", "revoke", "worker", "worker-3")
        wait_until(lambda: get_worker_states(client)["worker-3"] != "active")
        assert run_cli("credential", "renew", "machine-coordinator-1").stdout.count("Renewed") == 2

        refusal = run_cli("coordinator", "retire", "coordinator-0", exit_code=1)
        assert "--hosts-etcd" in refusal.stderr and "can be stopped" not in refusal.output
        run_cli("coordinator", "retire", "coordinator-0", "--cancel")

        start_node("coordinator", run_cli("coordinator", "add", addresses[3], "--hosts-etcd").stdout.strip())
        wait_until(lambda: count_connections() == [3, 3, 3, 3])
        assert "can be stopped" in run_cli("coordinator", "retire", "coordinator-0").stdout
        processes = list_process_tree(coordinators[0].pid)
        coordinators[0].terminate()
        assert coordinators[0].wait(120) == 0
        assert not psutil.wait_procs(processes, 120)[1]
        np.testing.assert_array_equal(client.submit("a", "b").result(120), expected)
        check_product(client)

        new_worker = Path(run_cli("worker", "enroll").stdout.strip())
        assert addresses[0].split(":")[1] not in (new_worker / "worker.toml").read_text()
        options = [
            "--config",
            "machine-coordinator-1",
            "--data-directory",
            "machine-coordinator-1-data",
            "--yes",
        ]
        assert "no recovery is needed" in run_cli("coordinator", "recover", *options, exit_code=1).stderr
    workers[0].terminate()
    assert workers[0].wait(120) == 0


def test_external_etcd_credential_is_copied_to_each_coordinator(run_cli, addresses):
    CertificateAuthority.create(Path("etcd-ca")).issue(Path("etcd-client"), "etcd", "privmm")
    options = ["--etcd-url", "https://127.0.0.1:2379", "--etcd-credential", "etcd-client"]
    run_cli(
        "cluster",
        "init",
        "-d",
        "cluster",
        "-T",
        1,
        "--address",
        addresses[0],
        "--address",
        addresses[2],
        *options,
    )
    directory = Path(run_cli("coordinator", "add", "-d", "cluster", addresses[1]).stdout.strip())
    etcd = load_config(directory / "coordinator.toml", CoordinatorConfig).etcd
    assert (etcd.members, etcd.external_urls) == ({}, ["https://127.0.0.1:2379"])
    assert (etcd.credential_directory / "key.pem").read_bytes() == Path("etcd-client/key.pem").read_bytes()


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ("-T 1 --address db1:7700", "--bind-host 0.0.0.0"),
        ("-T 1 --address db1:7700 --bind-host db1", "must be an IP address"),
        ("-T 1 --address localhost:7700 --address localhost:7705", "6 consecutive ports"),
        ("-T 1 --address localhost:65534", "lower port"),
        ("-T 1 --address localhost --shard-memory 0", "shard_memory_bytes"),
        ("-T 1 --address localhost --etcd-url http://db1 --etcd-credential .", "https://"),
        (
            "-T 1 --address localhost --address localhost:7800 --etcd-url https://db1 --etcd-credential .",
            "ca.pem",
        ),
        ("-T 30 --workers 60", "at least 61 workers"),
    ],
)
def test_init_refuses_invalid_settings_and_writes_nothing(run_cli, options, message):
    assert message in run_cli("cluster", "init", "-d", "cluster", *options.split(), exit_code=1).stderr
    assert not Path("cluster").exists()


@pytest.mark.parametrize("role", ["coordinator", "worker"])
def test_systemd_unit_runs_a_valid_command(role):
    lines = (UNIT_DIRECTORY / f"privmm-{role}.service").read_text().splitlines()
    [command] = [line.removeprefix("ExecStart=") for line in lines if line.startswith("ExecStart=")]
    _, group_name, command_name, *arguments = shlex.split(command.replace(f"/etc/privmm/{role}", "."))
    context = root_group.commands[group_name].commands[command_name].make_context(command_name, arguments)
    assert group_name == role and Path(f"/var/lib/privmm-{role}") in context.params.values()
