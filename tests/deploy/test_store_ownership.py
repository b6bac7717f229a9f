"""A coordinator changes nothing, and obeys nothing, on another cluster's metadata store."""

import contextlib
import sqlite3

import pytest

from tests.cluster.support import check_result, start_cluster
from tests.deploy.test_rollback import start_nodes, stop_nodes


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def read_entries(node):
    with contextlib.closing(sqlite3.connect(node.config.data_directory / "metadata.sqlite")) as connection:
        return connection.execute("SELECT * FROM entries").fetchall()


@pytest.mark.parametrize("is_from_earlier_release", [False, True])
def test_coordinator_exits_on_the_store_of_another_cluster(start_cli, is_from_earlier_release):
    with start_cluster(0, 3) as strict, start_cluster(3, 1) as weak:
        [visitor], [owner] = strict.coordinators, weak.coordinators
        matrix = weak.connect().upload([[7]])
        weak.connect().set_policy(max_holder_ratio=1.1)
        stop_nodes([visitor, owner])
        if is_from_earlier_release:
            path = owner.config.data_directory / "metadata.sqlite"
            with contextlib.closing(sqlite3.connect(path)) as connection, connection:
                assert connection.execute("DELETE FROM entries WHERE key LIKE 'authority/%'").rowcount == 1
            start_nodes(weak, [owner])
            weak.connect().get_policy()
            stop_nodes([owner])
        files, entries = read_files(visitor.config.credential_directory), read_entries(owner)
        arguments = "--config", visitor.directory, "--data-directory", owner.config.data_directory
        assert start_cli("coordinator", "run", *arguments).wait(120) == 1
        assert read_files(visitor.config.credential_directory) == files
        assert {row[0] for row in read_entries(owner)} <= {row[0] for row in entries}
        start_nodes(strict, [visitor])
        start_nodes(weak, [owner])
        assert strict.connect().get_policy().collusion_threshold == 3
        assert weak.connect().get_policy().collusion_threshold == 1
        check_result(weak.connect().submit(matrix, matrix), [[49]])
