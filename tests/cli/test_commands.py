import json
import subprocess
import sys
import urllib.request
from pathlib import Path

import click
import numpy as np
import pytest

from privmm.cli.main import root_group
from privmm.cli.options import ADDRESS, SIZE, get_default_directory
from privmm.config import Endpoint
from tests.deploy.helpers import create_factors, get_worker_states
from tests.waiting import wait_until

OPERATIONS_DOCUMENT = (Path(__file__).parents[2] / "docs/operations.md").read_text()
DOCUMENT = (Path(__file__).parents[2] / "docs/cli.md").read_text()


@pytest.fixture
def expected():
    a, b, product = create_factors(0)
    np.save("a.npy", a)
    np.save("b.npy", b)
    return product


def list_commands(command=root_group, words=()):
    if not isinstance(command, click.Group):
        return [words]
    return [item for name, child in command.commands.items() for item in list_commands(child, (*words, name))]


@pytest.mark.parametrize("words", list_commands(), ids=" ".join)
def test_command_has_help_and_documentation(run_cli, words):
    assert "Usage:" in run_cli(*words, "--help").output
    assert f"`{' '.join(words)}" in DOCUMENT or f"privmm {' '.join(words)}" in OPERATIONS_DOCUMENT


def test_entry_point_imports_no_large_library():
    code = "import sys, privmm.cli.main; print(*sys.modules)"
    modules = subprocess.check_output([sys.executable, "-c", code], text=True).split()
    assert not {"numpy", "numba", "aiohttp", "cryptography", "rich"} & set(modules)


def test_sizes_and_addresses_are_parsed():
    assert [SIZE(text) for text in ("2GiB", "2.5 GB", "512m", "0")] == [
        2 << 30,
        2_500_000_000,
        512_000_000,
        0,
    ]
    assert [ADDRESS(text) for text in ("db1", "[::1]:80")] == [Endpoint("db1", 7700), Endpoint("::1", 80)]
    for parameter_type, text in (
        (SIZE, "-1"),
        (SIZE, "2XB"),
        (ADDRESS, "https://db1"),
        (ADDRESS, "db1:70000"),
    ):
        with pytest.raises(click.BadParameter):
            parameter_type(text)


def test_multiply_writes_the_product_and_leaves_nothing_stored(run_cli, client, expected):
    run_cli("multiply", "a.npy", "b.npy", "-o", "c.npy")
    np.testing.assert_array_equal(np.load("c.npy"), expected)
    assert client.list_jobs() == client.list_matrices() == []


def test_multiply_aligns_labels_and_reports_rounding(run_cli, client):
    Path("a.csv").write_text("id,note,a,b\n007,x,1,2\n")
    Path("b.csv").write_text("feature,score\nb,10.3\na,100\n")
    options = [
        "--fractional-bits",
        2,
        "--as-float",
        "--a-option",
        "ignore_columns=note",
        "--a-option",
        "id_column=0",
    ]
    result = run_cli("multiply", "a.csv", "b.csv", "-o", "c.csv", *options)
    assert Path("c.csv").read_text().replace('"', "").split() == ["id,score", "007,120.5"]
    assert "rounding error of an input: 0.05, in b.csv" in result.output


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["a.npy", "a.npy", "-o", "c.npy"], "30 columns and b has 40 rows"),
        (["a.npy", "b.npy", "-o", "a.npy"], "also an input"),
        (["a.npy", "b.npy", "-o", "c.txt"], "unsupported suffix"),
        (["a.npy", "b.npy", "-o", "c.npy", "--a-value-bits", 4], "value_bits"),
        (["large.npy", "large.npy", "-o", "c.npy"], "overflow"),
        (["missing.npy", "missing.npy", "-o", "c.npy"], "row 0, column 0"),
        (["a.npy", "b.npy", "-o", "c.npy", "--local", "--workers", 4, "-T", 2], "at least 5 workers"),
    ],
)
def test_multiply_reports_bad_input(run_cli, client, expected, arguments, message):
    np.save("large.npy", [[2**62]])
    np.save("missing.npy", [[np.nan]])
    assert message in run_cli("multiply", *arguments, exit_code=1).stderr
    assert not Path("c.npy").exists() and client.list_matrices() == []


def test_missing_cluster_says_how_to_configure_one(run_cli):
    assert "privmm cluster up" in run_cli("job", "list", exit_code=1).stderr


def test_matrix_and_job_commands(run_cli, client, expected):
    run_cli("matrix", "upload", "a.npy")
    run_cli("matrix", "upload", "b.npy", "--name", "weights", "--public")
    matrices = json.loads(run_cli("matrix", "list", "--json").stdout)
    assert {matrix["name"]: matrix["public"] for matrix in matrices} == {"a": False, "weights": True}
    assert "value_bits: 16" in run_cli("matrix", "show", "a").stdout
    assert run_cli("job", "submit", "a", "weights", "--job-id", "[red]night").stdout == "[red]night\n"
    run_cli("job", "save", "[red]night", "-o", "c.npy")
    np.testing.assert_array_equal(np.load("c.npy"), expected)
    assert json.loads(run_cli("job", "status", "[red]night", "--json").stdout)["progress"] == 1
    assert "[red]night  succeeded" in run_cli("job", "list").stdout
    assert "already succeeded" in run_cli("job", "cancel", "[red]night", exit_code=1).stderr
    run_cli("job", "delete", "[red]night")
    run_cli("matrix", "delete", "a", "weights")
    assert [json.loads(run_cli(name, "list", "--json").stdout) for name in ("job", "matrix")] == [[], []]


def test_exclusion_shrinks_the_fleet_and_its_reason_cannot_control_the_terminal(run_cli, client, expected):
    for name in ("worker-0", "worker-1"):
        run_cli("worker", "exclude", name, "--reason", "[bold]\x1b]0;title\x07")
    for listing in (run_cli("worker", "list"), run_cli("cluster", "audit")):
        assert r"[bold]\x1b]0;title\x07" in listing.stdout
    result = run_cli("multiply", "a.npy", "b.npy", "-o", "c.npy", "--retry-timeout-s", 1, exit_code=75)
    assert "needs 3: start more workers" in result.stderr
    status = run_cli("cluster", "status", exit_code=1).stdout
    assert status.startswith("No job can run\n  2 workers") and "excluded: worker-0, worker-1" in status
    assert not json.loads(run_cli("cluster", "status", "--json", exit_code=1).stdout)["can_run_jobs"]
    options = ["--wait-for-workers", "--deadline-s", 0.5]
    assert "failed" in run_cli("multiply", "a.npy", "b.npy", "-o", "c.npy", *options, exit_code=75).stderr
    for name in ("worker-0", "worker-1"):
        run_cli("worker", "reinstate", name)
    wait_until(lambda: set(get_worker_states(client).values()) == {"active"})
    wait_until(lambda: client.get_cluster_status().can_run_jobs)
    assert "4 active" in run_cli("cluster", "status").stdout


def test_flag_overrides_variable_which_overrides_the_profile(run_cli, cluster, monkeypatch):
    endpoint = cluster.coordinators[0].config.endpoint
    monkeypatch.setenv("PRIVMM_PROFILE", str(cluster.profile_path))
    # The cluster has reserved this port for etcd, which one coordinator does not start.
    monkeypatch.setenv("PRIVMM_ADDRESS", f"{endpoint.host}:{endpoint.etcd_client_port}")
    assert "unavailable" in run_cli("cluster", "status", "--retry-timeout-s", 0.3, exit_code=75).stderr
    run_cli("cluster", "status", "--address", f"{endpoint.host}:{endpoint.port}")


def test_client_credential_is_enrolled_renewed_and_revoked(run_cli, cluster):
    directory = run_cli(
        "client", "enroll", "analyst", "-o", "clients", "--lifetime-days", 1e-9
    ).stdout.strip()
    assert "expired" in run_cli("job", "list", "--profile", directory, exit_code=1).stderr
    run_cli("credential", "renew", directory)
    run_cli("job", "list", "--profile", directory)
    assert "already enrolled" in run_cli("client", "enroll", "analyst", exit_code=1).stderr
    assert "enroll another" in run_cli("credential", "revoke", "client", "operator", exit_code=1).stderr
    run_cli("credential", "revoke", "client", "analyst")
    assert "revoked" in run_cli("job", "list", "--profile", directory, exit_code=1).stderr
    certificates = json.loads(run_cli("credential", "list", "--json").stdout)
    assert [item["name"] for item in certificates if item["is_revoked"]] == ["analyst", "analyst"]


def test_dashboard_serves_the_status_page(start_cli, cluster, monkeypatch):
    monkeypatch.setenv("PRIVMM_PORT", "tcp://127.0.0.1:7700")  # As Kubernetes does for a service "privmm".
    process = start_cli("cluster", "dashboard", "--no-browser", stdout=subprocess.PIPE)
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(process.stdout.readline().strip() + "overview") as response:
        assert len(json.load(response)["workers"]) == 4
    process.terminate()
    assert process.wait(60) == 0


@pytest.mark.parametrize(
    ("content", "hint", "option"),
    [
        ("0,1\n3,4\n", "--a-option header=", "header=true"),
        ("x,y\n3,4\n,\n", "--a-option skip_empty_rows=", "skip_empty_rows=true"),
        ("x,y,remark\n3,4,good\n", "--a-option ignore_columns=", "ignore_columns=remark"),
        ("x;y\n3,000;4\n", "--a-option decimal=", "decimal=,"),
        ("x,é\n3,4\n", "--a-option encoding=", "encoding=cp1252"),
    ],
)
def test_reader_error_names_a_flag_that_resolves_it(run_cli, client, content, hint, option):
    Path("a.csv").write_text(content, "cp1252")
    np.save("b.npy", [[10], [1]])
    command = ("multiply", "a.csv", "b.npy", "-o", "c.npy")
    assert hint in run_cli(*command, exit_code=1).stderr
    run_cli(*command, "--a-option", option)
    assert np.load("c.npy").tolist() == [[34]]


def test_inputs_of_multiply_expire(run_cli, client, expected, monkeypatch):
    monkeypatch.setattr("privmm.client.temporary_inputs.TEMPORARY_LIFETIME_S", 5.0)
    with monkeypatch.context() as patch:
        patch.setattr("privmm.client.connection.Connection.try_delete", lambda *_, **__: set())
        patch.setattr(type(client), "delete", lambda *arguments: None)
        run_cli("multiply", "a.npy", "b.npy", "-o", "c.npy")
    wait_until(lambda: client.list_matrices() == client.list_jobs() == [])


def test_default_directory_needs_no_home_directory(monkeypatch):
    """A container may run with a user ID that has no entry in /etc/passwd, and without HOME."""
    for name in ("HOME", "XDG_DATA_HOME"):
        monkeypatch.delenv(name, raising=False)
    monkeypatch.setattr("pwd.getpwuid", {}.__getitem__)
    assert str(get_default_directory()) == "/.local/share/privmm/cluster"
