import contextlib
import http.client
from pathlib import Path

import numpy as np
import psutil

from privmm.protocol.identity import create_client_context


def list_process_tree(pid):
    root = psutil.Process(pid)
    return [root, *root.children(recursive=True)]


def is_alive(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    return False


def create_factors(seed, shape=(40, 30, 7)):
    generator = np.random.default_rng(seed)
    a = generator.integers(-(2**15), 2**15, shape[:2], np.int16)
    b = generator.integers(-(2**15), 2**15, shape[1:], np.int16)
    return a, b, a.astype(np.int64) @ b.astype(np.int64)


def check_product(client, seed=0):
    a, b, expected = create_factors(seed)
    np.testing.assert_array_equal(client.multiply(a, b, deadline_s=120), expected)


def get_worker_states(client):
    return {worker.name: worker.state for worker in client.list_workers()}


def open_request(credential_directory, port, method, path, body=None, headers=None):
    """Send a request to 127.0.0.1, and return its connection before the reply."""
    context = create_client_context(credential_directory)
    connection = http.client.HTTPSConnection("127.0.0.1", port, context=context, timeout=120)
    connection.request(method, path, body, headers or {})
    return connection


def send_request(*arguments):
    """Return the status and the body."""
    with contextlib.closing(open_request(*arguments)) as connection:
        response = connection.getresponse()
        return response.status, response.read()


def enroll_node(run_cli, cluster, role, *arguments):
    """Return the new node's directory."""
    return Path(run_cli(role, "enroll", "-d", cluster.data_directory, *arguments).stdout.strip())
