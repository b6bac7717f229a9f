"""Workers enroll at boot, each with a single-use token."""

import os
import re
import shlex
import socket
import ssl
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace

import psutil
import pytest
from prometheus_client.parser import text_string_to_metric_families

import privmm
from privmm.deploy import enrollment
from privmm.deploy.credentials.tokens import decode_token
from privmm.deploy.enrollment import join_cluster
from privmm.errors import InvalidInputError
from privmm.protocol.certificates import format_expiry
from privmm.protocol.identity import create_client_context, load_identity
from privmm.runtime import die_with_parent
from tests.deploy.helpers import check_product, get_worker_states, send_request
from tests.waiting import wait_until

DEPLOY_DIRECTORY = Path(__file__).parents[2] / "deploy"


@pytest.fixture(scope="module")
def shared_cluster():
    with privmm.LocalCluster(0, 1, shards_per_coordinator=1) as started:
        yield started


@pytest.fixture
def cluster(shared_cluster, monkeypatch):
    monkeypatch.setenv("PRIVMM_DIRECTORY", str(shared_cluster.data_directory))
    return shared_cluster


def create_tokens(run_cli, *arguments):
    return run_cli("worker", "token", *arguments).stdout.split()


def refuse_join(start_cli, token, *options):
    process = start_cli("worker", "run", "--join", token, *options, stderr=subprocess.PIPE)
    errors = process.communicate(timeout=120)[1]
    assert process.returncode == 1 and "Traceback" not in errors and token[-200:-150] not in errors
    return errors


def test_300_workers_join_at_once(run_cli, monkeypatch):
    with privmm.LocalCluster(0, 30, shards_per_coordinator=1) as cluster:
        client = cluster.connect()
        Path("tokens").write_text(
            "\n".join(create_tokens(run_cli, "--count", 300, "-d", cluster.data_directory))
        )
        command = [sys.executable, str(Path(__file__).with_name("join_fleet.py")), "tokens"]
        with subprocess.Popen(command, preexec_fn=die_with_parent) as fleet:
            try:
                wait_until(lambda: list(get_worker_states(client).values()) == ["active"] * 300, 400)
                assert len({worker.point for worker in client.list_workers()}) == 300
                assert [event.action for event in client.list_audit_events()] == ["join"] * 300
                check_product(client)
            finally:
                fleet.terminate()
        keys = {path.read_bytes() for path in Path("data-home").rglob("key.pem")}
        assert len(keys) == 300 and not keys & {
            p.read_bytes() for p in cluster.data_directory.rglob("*key.pem")
        }


def test_a_joined_worker_restarts_is_renewed_and_is_revoked(cluster, run_cli, start_cli):
    client, [token] = cluster.connect(), create_tokens(run_cli, "spot-1")
    options = ["worker", "run", "--join", f" {token[:76]}\n{token[76:]}\n", "--data-directory", "machine"]
    process = start_cli(*options)
    wait_until(lambda: get_worker_states(client).get("spot-1") == "active")
    assert load_identity("machine/credential").expires_at == pytest.approx(time.time() + 24 * 3600, abs=600)
    assert "already used" in refuse_join(start_cli, token, "--data-directory", "machine")
    process.kill()
    process.wait()
    wait_until(lambda: get_worker_states(client)["spot-1"] == "offline")
    [other_token] = create_tokens(run_cli)
    assert "must not hold two" in refuse_join(start_cli, other_token, "--data-directory", "machine")
    run_cli("worker", "renew", "spot-1", "--lifetime-days", 3)
    process = start_cli(*options, stderr=subprocess.PIPE)
    wait_until(lambda: load_identity("machine/credential").expires_at > time.time() + 48 * 3600)
    wait_until(lambda: get_worker_states(client)["spot-1"] == "active")
    run_cli("credential", "revoke", "worker", "spot-1")
    last_line = process.communicate(timeout=120)[1].splitlines()[-1]
    assert process.returncode == 1 and last_line.startswith("Error:") and "is revoked" in last_line
    wait_until(lambda: get_worker_states(client)["spot-1"] == "offline")


def test_token_on_a_machine_whose_clock_is_ahead_names_the_clock(cluster, run_cli, monkeypatch):
    [token], wrong_time = create_tokens(run_cli, "early"), time.time() + 2 * 3600
    with monkeypatch.context() as patch, pytest.raises(InvalidInputError) as error:
        patch.setattr("privmm.deploy.credentials.tokens.time", SimpleNamespace(time=lambda: wrong_time))
        join_cluster(decode_token(token), Path("early"))
    assert f"clock, which reads {format_expiry(wrong_time)}: correct the clock" in str(error.value)
    join_cluster(decode_token(token), Path("early"))


def test_unusable_tokens_get_clear_refusals(cluster, run_cli, start_cli):
    used, revoked = create_tokens(run_cli, "used", "revoked")
    [expired] = create_tokens(run_cli, "--lifetime-s", 0.001)
    join_cluster(decode_token(used), Path("first"))
    run_cli("credential", "revoke", "worker", "revoked")
    run_cli("cluster", "init", "-d", "other", "--workers", 0)
    [foreign] = create_tokens(run_cli, "-d", "other")
    address = f"--address=127.0.0.1:{cluster.coordinators[0].config.endpoint.port}"
    for token, message in (
        (used, "token of used is already used"),
        (revoked, "is revoked"),
        (expired, "expired on"),
        (foreign, "belongs to another cluster"),
        (used[:-20], "truncated or damaged"),
        ("x" * 300, "starts with"),
    ):
        assert message in refuse_join(start_cli, token, address)
    assert not list(Path("data-home").rglob("certificate.pem"))


def test_no_damaged_token_gives_another_identity_or_a_traceback(cluster, run_cli):
    [text] = create_tokens(run_cli)
    for index in range(len(text)):
        for damaged in (text[:index], text[:index] + "AB"[text[index] == "A"] + text[index + 1 :]):
            try:
                assert decode_token(damaged).identity == decode_token(text).identity
            except privmm.InvalidInputError as error:
                assert "join token" in str(error)


def test_a_token_opens_only_its_join(cluster, run_cli, tmp_path):
    [text], endpoint = create_tokens(run_cli), cluster.coordinators[0].config.endpoint
    decode_token(text).write_credential(tmp_path)
    for request in (
        (endpoint.port, "GET", "/health"),
        (endpoint.port, "POST", "/enrollment/renew"),
        (endpoint.get_data_port(0), "GET", "/ping"),
    ):
        assert send_request(tmp_path, *request)[0] == 403
    assert (
        send_request(tmp_path, endpoint.port, "POST", "/enrollment/join", '{"public_key": "AAAA"}')[0] == 400
    )
    join_cluster(decode_token(text), Path("machine"))  # The invalid request has not used the token.


def test_a_lost_reply_does_not_use_up_the_token(cluster, run_cli, monkeypatch):
    [text], post_request, replies = create_tokens(run_cli), enrollment._post_request, []

    def lose_first_replies(*arguments):
        replies.append(post_request(*arguments))
        if len(replies) < 3:
            raise KeyboardInterrupt if len(replies) == 1 else ConnectionResetError
        return replies[-1]

    monkeypatch.setattr(enrollment, "_post_request", lose_first_replies)
    with pytest.raises(KeyboardInterrupt):
        join_cluster(decode_token(text), Path("machine"))
    join_cluster(decode_token(text), Path("machine"))
    assert load_identity("machine/credential").name == decode_token(text).identity.name


def test_each_token_works_once_under_races_and_failover(run_cli):
    with privmm.LocalCluster(0, 1, 3, shards_per_coordinator=1) as cluster:
        tokens = list(map(decode_token, create_tokens(run_cli, "--count", 60, "-d", cluster.data_directory)))
        winners = []

        def join_machine(index):
            if index == 60:
                cluster.coordinators[0].kill()
            try:
                join_cluster(tokens[index // 3], Path(f"machine-{index}"))
            except privmm.InvalidInputError as error:
                assert "already used" in str(error)
            else:
                winners.append(load_identity(f"machine-{index}/credential").name)

        with ThreadPoolExecutor(12) as executor:
            list(executor.map(join_machine, range(3 * len(tokens))))
        assert sorted(winners) == sorted(token.identity.name for token in tokens)


def test_a_coordinator_without_a_worker_issuer_gets_one_by_renewal(run_cli, start_cli, caplog):
    """Step 4 of the upgrade."""
    with privmm.LocalCluster(0, 1, shards_per_coordinator=1) as cluster, ThreadPoolExecutor(1) as executor:
        [coordinator], client, options = (
            cluster.coordinators,
            cluster.connect(),
            ["-d", cluster.data_directory],
        )
        for path in list(cluster.data_directory.rglob("worker-issuer*.pem")):
            path.unlink()
        coordinator.restart()
        [token] = create_tokens(run_cli, "late", "--lifetime-s", 240, *options)
        join = executor.submit(join_cluster, decode_token(token), Path("machine"))
        wait_until(
            lambda: any("has no worker issuer" in getattr(item, "error", "") for item in caplog.records)
        )
        run_cli("credential", "renew", coordinator.directory, *options)
        join.result(120)
        start_cli("worker", "run", "-c", "machine")
        wait_until(lambda: get_worker_states(client) == {"late": "active"})


def test_the_cloud_init_script_starts_a_worker(cluster, run_cli, start_cli, tmp_path):
    """A script stands in for systemctl, and the test runs the command of the unit that results."""
    root, script = tmp_path / "root", (DEPLOY_DIRECTORY / "cloud-init.sh").read_text()
    (root / "bin").mkdir(parents=True)
    (root / "bin/systemctl").write_text(f'#!/bin/sh\necho "$@" >> {root}/calls\n')
    (root / "bin/systemctl").chmod(0o700)
    environment = {"PATH": f"{root}/bin:{os.environ['PATH']}", "PRIVMM_ROOT": str(root)}
    refusal = subprocess.run(["bash", "-c", script], env=environment, capture_output=True, text=True)
    assert refusal.returncode == 1 and "no join token" in refusal.stderr
    [token] = create_tokens(run_cli, "night-1")
    subprocess.run(["bash", "-c", script.replace("JOIN_TOKEN", token)], env=environment, check=True)
    assert (root / "calls").read_text() == "daemon-reload\nenable --now --no-block privmm-worker\n"
    lines = (root / "etc/systemd/system/privmm-worker.service.d/join.conf").read_text().splitlines()
    settings = dict(line.split("=", 1) for line in lines[1:])
    assert Path(settings["EnvironmentFile"]).stat().st_mode & 0o777 == 0o600
    variables = dict([Path(settings["EnvironmentFile"]).read_text().strip().split("=", 1)])
    program, *arguments = shlex.split(settings["ExecStart"])
    assert program == f"{root}/opt/privmm/bin/privmm"
    start_cli(*arguments, env=os.environ | variables)
    client = cluster.connect()
    wait_until(lambda: get_worker_states(client).get("night-1") == "active")
    assert load_identity(root / "var/lib/privmm-worker/credential").name == "night-1"


def test_alert_rules_use_only_exported_metrics(cluster):
    config = cluster.coordinators[0].config
    text = send_request(cluster.profile_path.parent / "credential", config.endpoint.port, "GET", "/metrics")[
        1
    ]
    names = {
        sample.name for family in text_string_to_metric_families(text.decode()) for sample in family.samples
    }
    used_names = set(re.findall(r"privmm_\w+", (DEPLOY_DIRECTORY / "prometheus/alerts.yml").read_text()))
    assert len(used_names) > 5 and used_names <= names


def test_a_worker_listens_on_the_peer_port_of_its_environment(cluster, run_cli, start_cli, monkeypatch):
    client, [token] = cluster.connect(), create_tokens(run_cli, "dealer-1")
    options = ["--data-directory", "dealer"]
    monkeypatch.setenv("PRIVMM_PEER_PORT", "0")
    assert "peer_host must be" in refuse_join(start_cli, token, *options, "--peer-host", "0.0.0.0")
    process = start_cli("worker", "run", "--join", token, *options)
    wait_until(lambda: get_worker_states(client).get("dealer-1") == "active")
    [listener] = [item for item in psutil.Process(process.pid).net_connections() if item.status == "LISTEN"]
    context = create_client_context(client.config.credential_directory)
    with (
        socket.create_connection(("127.0.0.1", listener.laddr.port)) as connection,
        pytest.raises(ssl.SSLCertVerificationError, match=r"self.signed"),
    ):
        context.wrap_socket(connection)
