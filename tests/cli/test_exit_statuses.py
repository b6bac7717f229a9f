"""Every path of a command has the right exit status and, with --json, prints exactly one document."""

import json
import socket
from pathlib import Path
from unittest.mock import Mock

import click
import numpy as np
import pytest
from click.testing import CliRunner

from privmm import ClusterUnavailableError, InvalidInputError
from privmm.cli.main import root_group

BATCH = ["batch", "--features", "features", "--weights", "weights", "-o", "scores", "--json"]


def list_json_commands(command, path=()):
    if any(parameter.name == "as_json" for parameter in command.params):
        yield path
    for name, child in getattr(command, "commands", {}).items():
        yield from list_json_commands(child, (*path, name))


@pytest.fixture
def inputs():
    for side in ("features", "weights"):
        Path(side).mkdir()
        np.save(f"{side}/0.npy", np.full((2, 2), 100, np.int8))


@pytest.mark.parametrize("path", list(list_json_commands(root_group)), ids=" ".join)
def test_wrong_command_line_and_missing_cluster_print_one_document(run_cli, path):
    assert "--unknown" in json.loads(run_cli(*path, "--unknown", "--json", exit_code=2).stdout)["error"]
    result = CliRunner().invoke(root_group, path, env={"PRIVMM_JSON": "1"})
    assert result.exit_code in (1, 2) and not json.loads(result.stdout)["is_retryable"]


@pytest.mark.parametrize(
    ("error", "exit_code"),
    [
        (ClusterUnavailableError("down"), 75),
        (TimeoutError("late"), 75),
        (InvalidInputError("wrong"), 1),
        (PermissionError(13, "denied"), 1),
        (click.ClickException("refused"), 1),
        (KeyboardInterrupt(), 130),
        (ZeroDivisionError("a bug"), 1),
    ],
)
def test_each_error_has_its_status_and_one_document(cluster, monkeypatch, error, exit_code):
    monkeypatch.setattr("privmm.client.Client.list_jobs", Mock(side_effect=error))
    result = CliRunner().invoke(root_group, ["job", "list", "--json"])
    assert (result.exit_code, json.loads(result.stdout)["is_retryable"]) == (exit_code, exit_code == 75)


def test_status_of_an_unavailable_cluster_has_the_fields_that_scripts_poll(cluster, run_cli):
    with socket.create_server(("127.0.0.1", 0)) as silent_server:
        options = ["--address", f"127.0.0.1:{silent_server.getsockname()[1]}", "--retry-timeout-s", 0.1]
        status = json.loads(run_cli("cluster", "status", "--json", *options, exit_code=75).stdout)
    assert (status["can_run_jobs"], status["coordinators"], status["is_retryable"]) == (False, [], True)


def test_deadline_and_too_few_workers_are_retryable(cluster, client, run_cli, inputs, monkeypatch):
    for worker in cluster.workers[:2]:
        client.exclude_worker(worker.name)
    try:
        result = run_cli(*BATCH, "--retry-timeout-s", 0.5, exit_code=75)
        assert "workers are active" in json.loads(result.stdout)["error"]
        late = ["--wait-for-workers", "--deadline-s", 0.5]
        assert json.loads(run_cli(*BATCH, *late, exit_code=75).stdout)["is_retryable"]
        run_cli("multiply", "features/0.npy", "weights/0.npy", "-o", "product.npy", *late, exit_code=75)
        Path("features/stray.docx").touch()
        assert len(json.loads(run_cli(*BATCH, *late, exit_code=1).stdout)["failures"]) == 2
    finally:
        for worker in cluster.workers[:2]:
            client.reinstate_worker(worker.name)


def test_product_beyond_its_bound_and_a_refused_role_are_not_retryable(cluster, client, run_cli, inputs):
    assert json.loads(run_cli(*BATCH, "--result-bits", 8, exit_code=1).stdout)["failures"]
    [monitor] = json.loads(run_cli("client", "enroll", "watcher", "--role", "monitor", "--json").stdout)
    result = run_cli("job", "list", "--profile", monitor["directory"], "--json", exit_code=1)
    assert json.loads(result.stdout)["kind"] == "access_denied"


def test_dry_run_prints_numbers_as_numbers(client, run_cli, inputs):
    estimate = json.loads(run_cli(*BATCH, "--dry-run").stdout)
    assert {type(value) for key, value in estimate.items() if key.endswith(("_s", "_bytes"))} <= {int, float}
