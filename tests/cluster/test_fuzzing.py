"""Seeded, structured garbage on every port of a coordinator, while an honest job must finish."""

import contextlib
import http.client
import json
import random
import re
import socket
import ssl
import urllib.parse

import psutil
import pytest

from privmm.coordinator.sessions import MAX_CONNECTIONS_PER_WORKER
from privmm.protocol import commands, messages
from privmm.protocol.connection import encode_frame
from privmm.protocol.identity import create_client_context
from privmm.protocol.messages import MAX_SHARE_COUNT
from privmm.protocol.specs import WorkerStatus
from tests.cluster.support import (
    SMALL_SHARD_MEMORY_BYTES,
    check_result,
    list_worker_names,
    run_job,
    start_cluster,
    start_slow_job,
)
from tests.cluster.test_access import HELLO, PORTS, connect_as_worker, connect_to_port, read_messages

SEEDS = [0]
NUMBERS = [0, 1, 2, 8, 64, -1, 2**31 - 1, 2**31, 2**63, 2**70, 0.5, 1e-320, 1e308]
STRINGS = ["x", "x", "y", "", "..", "\0", "\ud800", "é" * 300, "-1", "9" * 5000, "m-" + "0" * 32]


@pytest.fixture(scope="module")
def cluster():
    with start_cluster(9, 1, shard_memory_bytes=SMALL_SHARD_MEMORY_BYTES) as cluster:
        cluster.workers[0].kill()
        yield cluster


@pytest.fixture(autouse=True)
def check_coordinator(cluster, client):
    """Afterwards no child process has restarted, no traceback is logged, and a new job is exact."""
    node = cluster.coordinators[0]
    child_pids = {process.pid for process in psutil.Process(node.pid).children()}
    yield
    for name in list_worker_names(client, "excluded"):
        client.reinstate_worker(name)
    run_job(client, 1, (5, 5, 5))
    assert {process.pid for process in psutil.Process(node.pid).children()} == child_pids
    assert [line[-1500:] for line in node.log_path.read_text().splitlines() if "Traceback" in line] == []


def draw_status(rng):
    sizes, rates = rng.choices([0, 1, 1 << 30, 1 << 50], k=2), rng.choices([0, 1e-300, 1, 1e15], k=2)
    return WorkerStatus(*sizes, rng.choice([1, 1 << 16]), *rates, rng.random() < 0.1)


def draw_control_frame(rng, cell_ids, sharing_ids):
    sharing_id = rng.choice(sharing_ids[:4] + sharing_ids[-20:])
    choices = [
        messages.Heartbeat(),
        messages.Release(rng.choice(cell_ids[-20:])),
        messages.PieceHeld(rng.choice(cell_ids[-20:])),
        messages.ShareHeld(sharing_id),
        messages.ShareLost(sharing_id),
        messages.StatusReport(draw_status(rng)),
        messages.Register(draw_status(rng), [sharing_id]),
    ]
    if rng.random() < 0.01:
        choices = [messages.Register(draw_status(rng), [f"{n}-0" for n in range(2 * MAX_SHARE_COUNT)])]
    return encode_frame(rng.choice(choices))


def draw_data_frame(rng, cell_ids, piece_fraction):
    cell_id = rng.choice(cell_ids[-20:])
    if rng.random() < piece_fraction:
        payload = rng.randbytes(rng.choice([0, 1, 6, 70_000]))
        return encode_frame(messages.Piece(cell_id), len(payload)) + payload
    if rng.random() < 0.05:
        payload = bytes(rng.choice([0, 1, len(messages.ECHO_FILLER)]))
        return encode_frame(messages.Echo(rng.random() < 0.5), len(payload)) + payload
    offer = messages.Offer(cell_id, rng.choice([0, 1e-300, 1, 1e15]))
    return encode_frame(rng.choice([messages.Heartbeat(), messages.LinkProbe(), offer, offer]))


@pytest.mark.parametrize("seed", SEEDS)
def test_worker_sequences_exclude_nobody_else(cluster, client, seed):
    rng, context = random.Random(seed), create_client_context(cluster.workers[0].config.credential_directory)
    job, expected = start_slow_job(client, cluster.workers[1:], seed, duration_s=6.0)
    cell_ids, sharing_ids = [-1, 2**64 - 1], ["", "-", "unknown--5", "\0" * 48]
    for connection_index in range(16):
        hello = encode_frame(messages.Hello(messages.PROTOCOL_VERSION, rng.choice([-1, 2**64 - 1, 0])))
        status = draw_status(rng) if connection_index % 2 else WorkerStatus(1 << 30, 0)
        register = encode_frame(messages.Register(status, sharing_ids[-20:]))
        with (
            contextlib.suppress(OSError),
            connect_as_worker(cluster, context, hello, register) as (control_stream, [shard_stream]),
        ):
            control_stream.settimeout(0.3)
            with contextlib.suppress(TimeoutError):
                for task in (x for x in read_messages(control_stream) if isinstance(x, commands.Task)):
                    cell_ids += range(task.cell_id, task.cell_id + 8)
                    sharing_ids += [task.a.sharing_id, task.b.sharing_id]
                    break
            # A wrong piece ends in exclusion, so only the last connections send any.
            piece_fraction = 0.05 * (connection_index >= 12)
            for stream, frames in (
                (control_stream, [draw_control_frame(rng, cell_ids, sharing_ids) for _ in range(100)]),
                (shard_stream, [draw_data_frame(rng, cell_ids, piece_fraction) for _ in range(100)]),
            ):
                data = b"".join(frames)
                stream.sendall(data[: rng.randrange(len(data))])
            shard_stream.settimeout(0.1)
            while shard_stream.recv(1 << 16):
                pass
    assert len(cell_ids) > 2  # So the frames named real cells and shares.
    check_result(job, expected)
    assert list_worker_names(client, "excluded") <= {cluster.workers[0].name}


@pytest.mark.parametrize("kind", PORTS)
def test_worker_has_a_bounded_number_of_connections(cluster, kind):
    context = create_client_context(cluster.workers[0].config.credential_directory)
    with contextlib.ExitStack() as stack:
        streams = [
            stack.enter_context(connect_to_port(cluster, context, kind))
            for _ in range(MAX_CONNECTIONS_PER_WORKER + 1)
        ]
        streams[0].settimeout(30)  # Below the timeout of a Hello.
        with contextlib.suppress(ConnectionError, ssl.SSLError):
            assert streams[0].recv(1) == b""


@pytest.mark.parametrize("kind", PORTS)
def test_flood_of_requests_is_throttled(cluster, client, kind):
    context = create_client_context(cluster.workers[0].config.credential_directory)
    request, request_count = encode_frame(messages.Heartbeat()), 1_000_000
    with connect_to_port(cluster, context, kind) as stream:
        stream.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 16)
        stream.sendall(HELLO)
        stream.settimeout(0.3)
        with pytest.raises(TimeoutError):
            for _ in range(request_count // 1000):
                stream.sendall(request * 1000)
        run_job(client, 2, (200, 200, 200))


def draw_value(rng, schema, components, names):
    """Return a value of roughly the type that `schema` describes, with extreme numbers and strings."""
    if "$ref" in schema:
        schema = components[schema["$ref"].rpartition("/")[2]]
    if "anyOf" in schema:
        return draw_value(rng, rng.choice(schema["anyOf"]), components, names)
    match schema.get("type"):
        case "object":
            return {
                name: draw_value(rng, item, components, names)
                for name, item in schema.get("properties", {}).items()
                if name in schema.get("required", ()) or rng.random() < 0.4
            }
        case "array":
            items = schema.get("prefixItems") or [schema.get("items", {})] * rng.randrange(3)
            return [draw_value(rng, item, components, names) for item in items]
        case "string":
            return rng.choice(rng.choice([STRINGS, names, names]))
        case "integer" | "number":
            return rng.choice(rng.choice([NUMBERS, [0, 1, 1], [0, 1, 1]]))
        case "boolean":
            return rng.random() < 0.5
    return rng.choice(schema.get("enum", [None]))


def quote_value(value):
    return urllib.parse.quote(str(value), safe="", errors="surrogatepass")


@contextlib.contextmanager
def open_http(client, host, port):
    context = create_client_context(client.config.credential_directory)
    with contextlib.closing(
        http.client.HTTPSConnection(host, port, timeout=120, context=context)
    ) as connection:

        def send_request(method, path, body=None):
            connection.request(method, path, body)
            response = connection.getresponse()
            reply = response.read()
            assert response.status < 500, (method, path[:200], (body or b"")[:600], reply)
            if response.status >= 400:
                connection.close()
            return reply

        yield send_request


@pytest.mark.parametrize("seed", SEEDS)
def test_requests_from_the_openapi_description_cause_no_server_error(cluster, client, seed):
    rng, endpoint = random.Random(seed), cluster.coordinators[0].config.endpoint
    with open_http(client, endpoint.host, endpoint.port) as send_request:
        description = json.loads(send_request("GET", "/openapi.json"))
        operations = [(m, path, item) for path, x in description["paths"].items() for m, item in x.items()]
        components = description["components"]["schemas"]
        for _ in range(20):
            matrix = client.upload([[1]])
            job = client.submit(matrix, matrix)
            names = [matrix.id, job.id, json.loads(send_request("POST", "/v1/uploads"))["matrix_id"], "1"]
            for method, path, operation in rng.sample(operations, len(operations)):
                query = "&".join(
                    f"{item['name']}={quote_value(draw_value(rng, item['schema'], components, names))}"
                    for item in operation["parameters"]
                    if item["in"] == "query" and item["name"] != "wait_s" and rng.random() < 0.3
                )
                target = re.sub(r"\{\w+\}", quote_value(rng.choice(rng.choice([STRINGS, names]))), path)
                content = operation.get("requestBody", {}).get("content", {}).get("application/json")
                body = draw_value(rng, content["schema"], components, names) if content else {}
                body.pop("wait_s", None)
                send_request(
                    method.upper(), f"{target}?{query}", json.dumps(body).encode() if content else None
                )
    for job in client.list_jobs():
        job.cancel()
    # A valid request among them may have raised T beyond what the fleet can serve.
    client.set_policy(collusion_threshold=1, allow_weaker=True)


@pytest.mark.parametrize("seed", SEEDS)
def test_data_port_requests_cause_no_server_error(cluster, client, seed):
    rng, endpoint = random.Random(seed), cluster.coordinators[0].config.endpoint
    fields = ("row_start", "column_start", "row_count", "column_count", "value_bits")
    with open_http(client, endpoint.host, endpoint.get_data_port(0)) as send_request:
        for _ in range(300):
            name = quote_value(rng.choice([*STRINGS, *[STRINGS[-1]] * 10, STRINGS[-1] + ".00"]))
            query = "&".join(f"{x}={rng.choice(rng.choice([NUMBERS, [1], [1, 8]]))}" for x in fields)
            send_request("PUT", f"/uploads/{name}?{query}", rng.randbytes(rng.choice([0, 1, 33, 65, 4097])))
            send_request("GET", f"/chunks/{name}")
            send_request("GET", f"/held/{name}")
