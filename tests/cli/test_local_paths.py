"""A command or a call writes to a URL or refuses it, and never creates a local directory of its name."""

import os
from pathlib import Path

import click
import numpy as np
import pytest

from privmm import Client, InvalidInputError, LocalCluster
from privmm.cli.inputs import PathOrUrlType
from privmm.cli.main import root_group
from privmm.client.formats import write_matrix
from privmm.config import WorkerConfig, load_config
from privmm.testing.profile import WorkerProfile, save_profile

URLS = ["s3://bucket/a", "S3://bucket/a", "gs://bucket/a", "dbfs:/a", Path("s3://bucket/a")]
UNSERVED_URLS = ["simplecache::s3://bucket/a", " s3://bucket/a", "file://host/a", "my_store://bucket/a"]


def iterate_path_parameters(command):
    for parameter in command.params:
        if isinstance(parameter.type, click.Path) and not isinstance(parameter.type, PathOrUrlType):
            yield parameter
    for subcommand in getattr(command, "commands", {}).values():
        yield from iterate_path_parameters(subcommand)


@pytest.mark.parametrize("url", URLS + UNSERVED_URLS)
def test_every_local_path_parameter_refuses_a_url(url):
    parameters = list(iterate_path_parameters(root_group))
    assert len(parameters) > 20
    for parameter in parameters:
        with pytest.raises(click.BadParameter, match="is a URL"):
            parameter.type.convert(str(url), parameter, None)


@pytest.mark.parametrize(
    "arguments",
    [
        ("cluster", "backup"),
        ("cluster", "restore"),
        ("cluster", "init", "--directory"),
        ("client", "enroll", "analyst", "--output"),
        ("worker", "enroll", "w9", "--output"),
    ],
    ids=" ".join,
)
def test_command_refuses_a_url(run_cli, cluster, arguments):
    assert "is a URL" in run_cli(*arguments, "s3://bucket/backup", exit_code=2).stderr
    assert os.listdir() == []


@pytest.mark.parametrize("url", URLS + UNSERVED_URLS)
def test_call_refuses_a_url(client, tmp_path, url):
    for call in (
        client.create_backup,
        client.restore_backup,
        Client.from_file,
        lambda path: LocalCluster(workers=3, collusion_threshold=1, data_directory=path).close(),
        lambda path: save_profile(tmp_path / "profile", WorkerProfile(share_log_directory=path)),
    ):
        with pytest.raises(InvalidInputError, match="is a URL"):
            call(url)
    assert os.listdir() == []


def test_configuration_refuses_a_url(tmp_path):
    path = tmp_path / "worker.toml"
    path.write_text('credential_directory = "a"\ncoordinators = []\ncache_directory = "s3://bucket/cache"\n')
    with pytest.raises(InvalidInputError, match="is a URL"):
        load_config(path, WorkerConfig)


@pytest.mark.parametrize("url", UNSERVED_URLS)
def test_batch_refuses_a_url_that_is_not_served(client, url):
    with pytest.raises(InvalidInputError, match="URL"):
        client.run_batch({"a": [[1]]}, {"b": [[1]]}, url)
    assert os.listdir() == []


def test_file_url_and_home_directory_are_local(client, tmp_path, monkeypatch):
    monkeypatch.setenv("HOME", str(tmp_path / "home"))
    client.create_backup((tmp_path / "a b").as_uri())
    client.create_backup("~/backup")
    write_matrix(f"file://localhost{tmp_path}/a%20b/c.npy", (1, 1), [np.ones((1, 1), int)])
    assert sorted(os.listdir()) == ["a b", "home"] and Path("a b/c.npy").exists()
