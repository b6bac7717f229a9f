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
from privmm.coordinator.shard.sessions import MAX_CONNECTIONS_PER_WORKER

from privmm.protocol import messages
from privmm.protocol.connection import encode_frame
from privmm.protocol.identity import create_client_context
from privmm.scheduling.specs import SegmentSpec
from tests.cluster.support import (
    SMALL_SHARD_MEMORY_BYTES,
    check_result,
    list_worker_names,
    run_job,
    start_cluster,
    start_slow_job,
)
from tests.cluster.test_access import HELLO, connect_to_shard, read_messages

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
    """Afterwards no shard has restarted, no traceback is logged, and a new job is exact."""
    node = cluster.coordinators[0]
    shard_pids = {process.pid for process in psutil.Process(node.pid).children()}
    yield
    for name in list_worker_names(client, "excluded"):
        client.reinstate_worker(name)
    run_job(client, 1, (5, 5, 5))
    assert {process.pid for process in psutil.Process(node.pid).children()} == shard_pids
    assert [line[-1500:] for line in node.log_path.read_text().splitlines() if "Traceback" in line] == []


def draw_worker_frame(rng, stripe_ids, segments, piece_fraction):
    stripe_id, segment = rng.choice(stripe_ids[-20:]), rng.choice(segments[-20:])
    speeds = messages.Speeds(*rng.choices([0, 1e-300, 1, 1e15], k=2))
    if rng.random() < piece_fraction:
        payload = rng.randbytes(rng.choice([0, 1, 6, 70_000]))
        return encode_frame(messages.Piece(stripe_id, speeds), len(payload)) + payload
    tiles = list(segment.tiles[:100])
    choices = [
        messages.Request([stripe_id], *rng.choices([False, True], k=2)),
        messages.Release(stripe_id),
        messages.Ready(stripe_id),
        messages.SpeedReport(speeds),
        messages.Fetch(segment, rng.sample(tiles, rng.randint(0, len(tiles)))),
    ]
    if rng.random() < 0.01:
        choices = [messages.Fetch(segment, rng.choice([[0] * 60_000, [-1], [2**64 - 1]]))]
    return encode_frame(rng.choice(choices))


@pytest.mark.parametrize("seed", SEEDS)
def test_worker_sequences_exclude_nobody_else(cluster, client, seed):
    rng, context = random.Random(seed), create_client_context(cluster.workers[0].config.credential_directory)
    job, expected = start_slow_job(client, cluster.workers[1:], seed)
    stripe_ids, segments = [-1], [SegmentSpec("unknown", -(2**63), 2**64 - 1), SegmentSpec("", 5, -5)]
    for connection_index in range(16):
        sizes = rng.choices([0, 1, 1 << 50], k=2)
        hello = messages.Hello(messages.PROTOCOL_VERSION, *sizes, messages.Speeds(0, 0), needs_probe=True)
        with contextlib.suppress(OSError), connect_to_shard(cluster, context) as stream:
            stream.sendall(encode_frame(hello))
            for message in read_messages(stream):
                if isinstance(message, messages.Offer):
                    segments.append(message.segment)
                elif isinstance(message, messages.Open):
                    stripe_ids.append(message.stripe.id)
                elif isinstance(message, messages.Tile | messages.Refusal):
                    break
            # A wrong piece ends in exclusion, so only the last connections send any.
            piece_fraction = 0.05 * (connection_index >= 12)
            frames = b"".join(
                draw_worker_frame(rng, stripe_ids, segments, piece_fraction) for _ in range(200)
            )
            stream.sendall(frames[: rng.randrange(len(frames))])
            stream.settimeout(0.1)
            while stream.recv(1 << 16):
                pass
    check_result(job, expected)
    assert list_worker_names(client, "excluded") <= {cluster.workers[0].name}


def test_worker_has_a_bounded_number_of_connections(cluster):
    context = create_client_context(cluster.workers[0].config.credential_directory)
    with contextlib.ExitStack() as stack:
        streams = [
            stack.enter_context(connect_to_shard(cluster, context))
            for _ in range(MAX_CONNECTIONS_PER_WORKER + 1)
        ]
        streams[0].settimeout(30)  # Below the timeout of a Hello.
        with contextlib.suppress(ConnectionError, ssl.SSLError):
            assert streams[0].recv(1) == b""


def test_flood_of_requests_is_throttled(cluster, client):
    context = create_client_context(cluster.workers[0].config.credential_directory)
    request, request_count = encode_frame(messages.Request([], False, False)), 1_000_000
    with connect_to_shard(cluster, context) as stream:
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
