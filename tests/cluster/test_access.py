"""What a worker's credential opens, and what its invalid frames cost."""

import contextlib
import http.client
import random
import socket
import ssl
import struct

import msgspec
import psutil
import pytest

from privmm.coordinator import messages as trusted_messages
from privmm.coordinator.sessions import WorkerSession
from privmm.protocol import commands, messages
from privmm.protocol.connection import encode_frame
from privmm.protocol.identity import create_client_context
from privmm.protocol.specs import WorkerStatus
from tests.cluster.support import TIMEOUT_S, check_result, run_job, start_slow_job

PORTS = ["shard", "scheduler"]
HELLO = encode_frame(messages.Hello(messages.PROTOCOL_VERSION, 1))
REGISTER = encode_frame(messages.Register(WorkerStatus(1 << 30, 0), []))
MATRIX_ID = "m-" + "0" * 32
API_REQUESTS = [
    *(("GET", f"/v1/{name}") for name in ("jobs", "matrices", "workers", "cluster", "overview", "audit")),
    ("POST", "/v1/jobs"),
    ("POST", "/v1/consumers/x"),
    ("POST", "/v1/jobs/x/acknowledge"),
    ("GET", "/v1/jobs/x/labels"),
    ("GET", "/v1/runs/x/counters"),
    ("POST", "/v1/workers/worker-0/reinstate"),
    ("DELETE", f"/v1/matrices/{MATRIX_ID}"),
]
DATA_REQUESTS = [
    ("GET", f"/chunks/{MATRIX_ID}.00"),
    ("PUT", f"/uploads/{MATRIX_ID}"),
    ("PUT", f"/replicas/{MATRIX_ID}.00"),
    ("POST", "/repairs"),
    ("GET", f"/held/{MATRIX_ID}.00"),
    ("POST", "/link-probe"),
    ("GET", "/internal/filler"),
    ("POST", "/internal/expected-values"),
    ("POST", "/internal/projections"),
]


def get_http_status(credential_directory, host, port, method, path):
    context = create_client_context(credential_directory)
    with contextlib.closing(http.client.HTTPSConnection(host, port, context=context)) as connection:
        connection.request(method, path)
        return connection.getresponse().status


def connect_to_port(cluster, context, kind, shard_index=0):
    config = cluster.coordinators[0].config
    ports = {
        "shard": config.endpoint.get_worker_port(shard_index),
        "scheduler": config.endpoint.get_scheduler_port(config.shard_count),
    }
    return context.wrap_socket(socket.create_connection((config.endpoint.host, ports[kind]), TIMEOUT_S))


@contextlib.contextmanager
def connect_as_worker(cluster, context, hello=HELLO, register=REGISTER):
    """Yield a control connection that the scheduler gives tasks, and the data connections that it needs."""
    with contextlib.ExitStack() as stack:
        shard_streams = [
            stack.enter_context(connect_to_port(cluster, context, "shard", index))
            for index in range(cluster.coordinators[0].config.shard_count)
        ]
        control_stream = stack.enter_context(connect_to_port(cluster, context, "scheduler"))
        for stream in shard_streams:
            stream.sendall(hello)
        control_stream.sendall(hello + register)
        yield control_stream, shard_streams


def exchange_until_closed(cluster, context, kind, data):
    """Send `data`, and return what the coordinator sends until it closes the connection."""
    received = b""
    with (
        contextlib.suppress(ConnectionError, ssl.SSLError),
        connect_to_port(cluster, context, kind) as stream,
    ):
        stream.sendall(data)
        while block := stream.recv(1 << 16):
            received += block
    return received


def read_messages(stream):
    with stream.makefile("rb") as file:
        while prefix := file.read(8):
            message_bytes, payload_bytes = struct.unpack("<II", prefix)
            yield msgspec.msgpack.decode(file.read(message_bytes), type=messages.CoordinatorMessage)
            file.read(payload_bytes)


def test_worker_credential_opens_neither_the_api_nor_a_data_port(cluster, client):
    endpoint, worker_directory = (
        cluster.coordinators[0].config.endpoint,
        cluster.workers[0].config.credential_directory,
    )
    requests = [(endpoint.port, *request) for request in API_REQUESTS]
    requests += [(endpoint.get_data_port(index), *request) for index in (0, 1) for request in DATA_REQUESTS]
    assert {get_http_status(worker_directory, endpoint.host, *request) for request in requests} == {403}
    client_directory = client.config.credential_directory
    assert get_http_status(client_directory, endpoint.host, *requests[0]) == 200
    assert get_http_status(client_directory, endpoint.host, *requests[-1]) == 403


@pytest.mark.parametrize("kind", PORTS)
def test_worker_ports_serve_only_worker_credentials(cluster, client, kind):
    anonymous = ssl.create_default_context(cafile=client.config.credential_directory / "ca.pem")
    shard_hello = encode_frame(trusted_messages.ShardHello("coordinator-0/0", 1, 1 << 30))
    for context in (create_client_context(client.config.credential_directory), anonymous):
        anonymous.check_hostname = False
        for frame in (HELLO, shard_hello):
            assert exchange_until_closed(cluster, context, kind, frame) == b""


@pytest.fixture
def worker_context(cluster):
    """The TLS context of a stopped worker."""
    cluster.workers[0].kill()
    return create_client_context(cluster.workers[0].config.credential_directory)


@pytest.mark.parametrize("kind", PORTS)
def test_invalid_frames_cost_only_their_connection(cluster, client, worker_context, kind):
    rng, coordinator = random.Random(0), psutil.Process(cluster.coordinators[0].pid)
    child_pids = {process.pid for process in coordinator.children()}
    job, expected = start_slow_job(client, cluster.workers[1:], 0)
    invalid_frames = [
        struct.pack("<II", WorkerSession.max_message_bytes + 1, 0),
        encode_frame(messages.Piece(0), WorkerSession.max_payload_bytes + 1),
        encode_frame(messages.Heartbeat(), 4) + b"abcd",
        encode_frame(messages.Grant(0)),
        REGISTER if kind == "shard" else encode_frame(messages.Piece(0), 4) + b"abcd",
        encode_frame(trusted_messages.ShardHello("coordinator-0/0", 1, 1 << 30)),
        encode_frame(trusted_messages.BlockFinished(0, [])),
        HELLO + HELLO,
        *(rng.randbytes(1000) for _ in range(5)),
        *(struct.pack("<II", 100, 0) + rng.randbytes(100) for _ in range(5)),
    ]
    for frame in invalid_frames:
        for prefix in (b"", HELLO):
            exchange_until_closed(cluster, worker_context, kind, prefix + frame)
    assert exchange_until_closed(cluster, worker_context, kind, encode_frame(messages.Heartbeat())) == b""
    wrong_version = encode_frame(messages.Hello(messages.PROTOCOL_VERSION + 1, 0))
    assert b"protocol version" in exchange_until_closed(cluster, worker_context, kind, wrong_version)
    for truncated in (HELLO[:3], HELLO[:-1], HELLO + encode_frame(messages.Piece(1 << 40), 999) + b"x"):
        with connect_to_port(cluster, worker_context, kind) as stream:
            stream.sendall(truncated)
    assert check_result(job, expected).rejected_piece_count == 0
    assert {process.pid for process in coordinator.children()} == child_pids


def test_valid_frames_in_any_order_do_not_disturb_a_job(cluster, client, worker_context):
    rng, coordinator = random.Random(0), psutil.Process(cluster.coordinators[0].pid)
    child_pids = {process.pid for process in coordinator.children()}
    with connect_as_worker(cluster, worker_context) as (control_stream, shard_streams):
        job, expected = start_slow_job(client, cluster.workers[1:], 0)
        task = next(item for item in read_messages(control_stream) if isinstance(item, commands.Task))
        cell_ids = [-1, 2**64 - 1, *range(task.cell_id, task.cell_id + 32)]
        sharing_ids = ["unknown", task.b.sharing_id, *(f"{task.a.sharing_id[:32]}-{n}" for n in range(8))]
        for _ in range(2000):
            cell_id, sharing_id = rng.choice(cell_ids), rng.choice(sharing_ids)
            status = WorkerStatus(rng.choice([0, 1 << 30]), 0, is_draining=rng.random() < 0.1)
            choices = [
                (control_stream, messages.Release(cell_id)),
                (control_stream, messages.ShareHeld(sharing_id)),
                (control_stream, messages.ShareLost(sharing_id)),
                (control_stream, messages.StatusReport(status)),
                (control_stream, messages.Register(status, sharing_ids)),
                (rng.choice(shard_streams), messages.Offer(cell_id, rng.choice([0, 1e15]))),
            ]
            stream, message = rng.choice(choices)
            stream.sendall(encode_frame(message))
        assert check_result(job, expected).rejected_piece_count == 0
    run_job(client, 1, (5, 5, 5))
    assert {process.pid for process in coordinator.children()} == child_pids
    assert "Traceback" not in cluster.coordinators[0].log_path.read_text()
