"""A local S3 server, and an environment in which no library contacts any other endpoint."""

import os
import re
import subprocess
import sys
from contextlib import contextmanager
from unittest import mock

import s3fs

_SERVER_CODE = """
import logging, sys
from moto.server import ThreadedMotoServer
logging.disable()
server = ThreadedMotoServer("127.0.0.1", 0, verbose=False)
server.start()
print(server.get_host_and_port()[1], flush=True)
sys.stdin.read()
"""


def _create_environment(endpoint_url):
    return {name: value for name, value in os.environ.items() if not re.match("AWS_|FSSPEC_", name)} | {
        "AWS_ENDPOINT_URL": endpoint_url,
        "AWS_DEFAULT_REGION": "us-east-1",
        "AWS_ACCESS_KEY_ID": "testing",
        "AWS_SECRET_ACCESS_KEY": "testing-secret",
        "AWS_EC2_METADATA_DISABLED": "true",
        "AWS_CONFIG_FILE": os.devnull,
        "AWS_SHARED_CREDENTIALS_FILE": os.devnull,
        "AWS_MAX_ATTEMPTS": "1",
    }


@contextmanager
def use_s3_port(port):
    """Until the exit, this process and its children send s3:// requests to this port of 127.0.0.1."""
    with mock.patch.dict(os.environ, _create_environment(f"http://127.0.0.1:{port}"), clear=True):
        s3fs.S3FileSystem.clear_instance_cache()
        try:
            yield
        finally:
            s3fs.S3FileSystem.clear_instance_cache()


@contextmanager
def run_s3_server():
    """Yield the process of a server that s3:// requests go to."""
    arguments, pipes = (
        [sys.executable, "-c", _SERVER_CODE],
        {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE},
    )
    with subprocess.Popen(arguments, env=_create_environment(""), **pipes) as process:
        try:
            with use_s3_port(int(process.stdout.readline())):
                yield process
        finally:
            process.kill()
