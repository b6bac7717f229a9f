import io
import json
import os
import random
import re
import subprocess
from pathlib import Path

import jsonschema
import msgspec
import numpy as np
import openapi_spec_validator
import pandas as pd
import pytest

from privmm import InvalidInputError
from privmm.config import save_config
from privmm.coordinator.api import matrices, npy_streams
from privmm.coordinator.api.application import ROUTES
from privmm.metadata.records import InventoryRecord, JobRecord, MatrixRecord, RequestRecord, UploadRecord
from privmm.protocol import api
from tests.api.harness import wait_until

DOCUMENTATION = (Path(__file__).parents[2] / "docs" / "api.md").read_text()
MATRIX_ID = "m-" + "0" * 32


def encode_npy(array):
    file = io.BytesIO()
    np.save(file, array)
    return file.getvalue()


def extract_example(language):
    return re.findall(rf"```{language}\n(.*?)```", DOCUMENTATION, re.DOTALL)[0]


def test_curl_example(harness, tmp_path):
    harness.finishes_jobs = True
    generator = np.random.default_rng(0)
    a, b = (generator.integers(-30_000, 30_000, shape, np.int16) for shape in ((3000, 400), (400, 20)))
    np.save(tmp_path / "a.npy", a)
    np.save(tmp_path / "b.npy", b)
    environment = {
        "PATH": os.environ["PATH"],
        "URL": f"https://127.0.0.1:{harness.nodes[0].config.endpoint.port}",
        "CREDENTIAL": str(harness.credential_directory),
    }
    subprocess.run(["bash", "-euc", extract_example("bash")], cwd=tmp_path, env=environment, check=True)
    np.testing.assert_array_equal(np.load(tmp_path / "product.npy"), a.astype(np.int64) @ b, strict=True)


def test_python_example(harness, client, tmp_path, monkeypatch):
    harness.finishes_jobs = True
    monkeypatch.chdir(tmp_path)
    save_config(tmp_path / "client.toml", client.config)
    exec(extract_example("python"), {})
    assert len(list(tmp_path.glob("*.parquet"))) == 6
    assert client.list_jobs() == []


def test_documentation_lists_every_route_and_limit():
    for route in ROUTES:
        assert re.search(rf"`[A-Z, ]*{route.method}[A-Z, ]* {re.escape(route.path)}`", DOCUMENTATION), (
            route.path
        )
    for name, limit in vars(api).items():
        if name.startswith("MAX_") and name.endswith(("_COUNT", "_LENGTH")):
            assert f"{limit:,}" in DOCUMENTATION, name


@pytest.mark.parametrize("dtype", ["?", "u1", ">i2", "<u4", ">u8", "i8"])
@pytest.mark.parametrize("order", "CF")
def test_npy_round_trip(harness, client, monkeypatch, dtype, order):
    monkeypatch.setattr(npy_streams, "MAX_BLOCK_BYTES", 400)
    harness.finishes_jobs = True
    a = np.random.default_rng(0).integers(0, 256, (30, 20)).astype(dtype, order=order)
    assert harness.send_request("PUT", "/v1/matrices/a", encode_npy(a))[0] == 200
    client.submit("a", client.upload(np.eye(20)), job_id="j")
    status, body = harness.send_request("GET", "/v1/jobs/j/result.npy?wait_s=60")
    assert status == 200
    np.testing.assert_array_equal(np.load(io.BytesIO(body)), a.astype(np.int64), strict=True)


def test_invalid_npy_is_refused_and_leaves_nothing(harness):
    valid = encode_npy(np.full((4, 4), 200))
    arrays = (np.ones(3, int), np.ones((2, 2)), np.array([[None]]), np.array([[2**63]], np.uint64))
    bodies = [
        b"",
        b"x" * 200,
        valid[:-1],
        valid + b"\0",
        valid.replace(b"(4, 4)", b"(-4,4)"),
        *map(encode_npy, arrays),
    ]
    for query, body in [("?value_bits=8", valid), ("?value_bits=x", valid), *(("", body) for body in bodies)]:
        assert harness.send_request("PUT", f"/v1/matrices/a{query}", body)[0] == 400
    assert not harness.get_records(MatrixRecord) and not harness.get_records(UploadRecord)


def test_openapi_description_is_valid_and_matches_the_replies(harness, client):
    description = json.loads(harness.send_request("GET", "/openapi.json")[1])
    openapi_spec_validator.validate(description)
    client.submit(client.upload([[1]], name="x"), "x", job_id="x")
    harness.finish_job("x")
    progress = {"ledger_id": "l", "run_id": "r", "sequence_number": 1, "state": "running"}
    report = {"name": "x", "part_index": 0, "part_count": 1, "product_count": 1, "progress": progress}
    harness.send_request("PUT", "/v1/batches/x", report)
    checked_count = 0
    for path, operations in description["paths"].items():
        content = operations.get("get", {}).get("responses", {}).get("200", {}).get("content", {})
        if "application/json" in content:
            status, body = harness.send_request("GET", re.sub(r"\{\w+\}", "x", path))
            assert status == 200
            schema = content["application/json"]["schema"] | {"components": description["components"]}
            jsonschema.validate(json.loads(body), schema)
            checked_count += 1
    assert checked_count >= 14


def test_worker_credential_opens_no_route(harness):
    credential_directory = harness.issue_credential("worker", "w0", point=1)
    for route in ROUTES:
        path = re.sub(r"\{\w+\}", "x", route.path)
        assert harness.send_request(route.method, path, credential_directory=credential_directory)[0] == 403


def create_upload(harness, **options):
    status, body = harness.send_request("POST", "/v1/uploads", **options)
    assert status == 200
    return json.loads(body)["matrix_id"]


def create_commit_request(matrix_id):
    return {
        "name": "n",
        "shape": [2, 2],
        "value_bits": 8,
        "chunks": [[f"{matrix_id}.{str(row) * 24}", [row, row + 1], [0, 2], 1, ["c0"]] for row in range(2)],
        "statistics": {"max_magnitude": "1", "max_row_sum": "2", "max_column_sum": "2"},
    }


def upload_chunks(harness, matrix_id, values=((1, 1), (1, 1)), value_bits=8):
    """Store each row as a chunk, and return the commit request."""
    upload_chunk, values = harness.nodes[0].chunks.upload_chunk, np.array(values)
    receipts = [
        harness.run(upload_chunk(matrix_id, values[[row]], row, 0, value_bits)) for row in range(len(values))
    ]
    receipts = json.loads(msgspec.json.encode(receipts))
    fields = {"chunks": [list(receipt["chunk"]) for receipt in receipts], "receipts": receipts}
    return create_commit_request(matrix_id) | {"shape": values.shape, "value_bits": value_bits} | fields


def test_commit_reads_no_chunk_that_has_a_valid_receipt(harness, client):
    harness.nodes[0].chunks.read_frame = None
    client.upload([[2**62, -(2**62)]])
    assert harness.send_request("PUT", "/v1/matrices/a", encode_npy(np.array([[-(2**62), 2**62]])))[0] == 200
    assert [record.statistics.max_row_sum for record in harness.get_records(MatrixRecord).values()] == [
        str(2**63)
    ] * 2


@pytest.mark.parametrize("statistics", [{}, {"max_magnitude": "1", "max_row_sum": "3"}])
@pytest.mark.parametrize("receipt_changes", [None, {}, {"max_magnitude": 1, "max_row_sum": 3}])
def test_commit_does_not_trust_statistics(harness, client, statistics, receipt_changes):
    matrix_id = create_upload(harness)
    request = upload_chunks(harness, matrix_id, [[2**62] * 3], 64) | {"statistics": statistics}
    request["receipts"] = [] if receipt_changes is None else [request["receipts"][0] | receipt_changes]
    assert harness.send_request("POST", f"/v1/uploads/{matrix_id}/commit", request)[0] == 200
    with pytest.raises(InvalidInputError, match=f"overflow.*{3 * 2**62}"):
        client.submit("n", client.upload([[1]] * 3))


@pytest.mark.parametrize(
    ("value_bits", "chunk_fields", "cause"),
    [
        (9, [[0, 1], [0, 2], 2], "outside the range of value_bits=9"),
        (8, [[0, 1], [0, 2], 2], "item_size must be 1"),
        (8, [[0, 1], [0, 2], 1], "not uploaded with this range"),
        (7, [[0, 1], [0, 4], 1], "outside the range of value_bits=7"),
    ],
)
def test_commit_does_not_trust_value_bits_or_item_sizes(harness, value_bits, chunk_fields, cause):
    matrix_id = create_upload(harness)
    request = upload_chunks(harness, matrix_id, [[30_000, 1]], 16)
    request["chunks"][0][1:4] = chunk_fields
    request |= {"value_bits": value_bits, "shape": [1, chunk_fields[1][1]]}
    status, body = harness.send_request("POST", f"/v1/uploads/{matrix_id}/commit", request)
    assert status == 400 and cause in json.loads(body)["error"]


@pytest.mark.parametrize("lost_count", [1, 2])
@pytest.mark.usefixtures("disable_hedging")
def test_commit_confirms_the_copies_that_its_receipts_name(replicated_harness, lost_count):
    harness = replicated_harness
    # A coordinator's first inventory also repairs open uploads, and may choose another holder.
    wait_until(lambda: len(harness.get_records(InventoryRecord)) == len(harness.nodes))
    request = upload_chunks(harness, matrix_id := create_upload(harness))
    chunk_id = request["chunks"][0][0]
    for path in list(harness.directory.glob(f"*/chunks/{chunk_id}"))[:lost_count]:
        path.unlink()
    status, _ = harness.send_request("POST", f"/v1/uploads/{matrix_id}/commit", request)
    copy_count = len(list(harness.directory.glob(f"*/chunks/{chunk_id}")))
    expected = (200, 2, 1) if lost_count == 1 else (410, 0, 0)
    assert (status, copy_count, len(harness.get_records(MatrixRecord))) == expected


@pytest.mark.parametrize(
    "change_chunks",
    [
        lambda chunks: chunks[:1],
        lambda chunks: [*chunks, chunks[0]],
        lambda chunks: [chunks[0], [chunks[1][0], [0, 2], *chunks[1][2:]]],
        lambda chunks: [chunks[0], ["other." + "0" * 24, *chunks[1][1:]]],
        lambda chunks: [chunks[0], [*chunks[1][:4], ["c" * api.MAX_MANIFEST_BYTES]]],
    ],
)
def test_invalid_manifest_is_refused(harness, change_chunks):
    unknown_request = create_commit_request(MATRIX_ID)
    assert harness.send_request("POST", f"/v1/uploads/{MATRIX_ID}/commit", unknown_request)[0] == 404
    matrix_id = create_upload(harness)
    path, request = f"/v1/uploads/{matrix_id}", upload_chunks(harness, matrix_id)
    assert harness.send_request("POST", f"{path}/renew")[0] == 200
    invalid_request = request | {"chunks": change_chunks(request["chunks"])}
    assert harness.send_request("POST", f"{path}/commit", invalid_request)[0] == 400
    assert harness.send_request("POST", f"{path}/commit", request)[0] == 200


@pytest.mark.parametrize("ending", ["expired", "aborted", "committed_and_deleted"])
def test_ended_upload_cannot_be_revived(harness, client, monkeypatch, ending):
    if ending == "expired":
        monkeypatch.setattr(matrices, "UPLOAD_LIFETIME_S", -1)
    headers = {api.REQUEST_ID_HEADER: "request"}
    matrix_id = create_upload(harness, headers=headers)
    monkeypatch.undo()
    path, request = f"/v1/uploads/{matrix_id}", upload_chunks(harness, matrix_id)
    if ending == "aborted":
        harness.send_request("DELETE", path)
    elif ending == "committed_and_deleted":
        assert harness.send_request("POST", f"{path}/commit", request)[0] == 200
        client.delete(client.get_matrix("n"))
    wait_until(lambda: not any(map(harness.get_records, (UploadRecord, MatrixRecord))))
    wait_until(lambda: not any(record.matrix_id for record in harness.get_records(RequestRecord).values()))
    assert harness.send_request("POST", "/v1/uploads", headers=headers)[0] == 409
    new_id = create_upload(harness)
    assert new_id != matrix_id
    assert harness.send_request("PUT", path)[0] == 405
    assert harness.send_request("POST", f"{path}/renew")[0] == 404
    assert harness.send_request("POST", f"{path}/commit", request)[0] == 404
    assert harness.send_request("POST", f"/v1/uploads/{new_id}/commit", request)[0] == 400
    assert client.list_matrices() == []


def test_retried_creation_returns_the_same_upload(harness):
    headers = {api.REQUEST_ID_HEADER: "request"}
    matrix_ids = {create_upload(harness, headers=headers) for _ in range(4)}
    assert len(matrix_ids) == 1 and harness.get_records(UploadRecord).keys() == matrix_ids


def test_expected_use_counts_reach_the_job_records(harness, client):
    a = client.upload(pd.DataFrame({"x": [1], "y": [2]}), name="a")
    b = client.upload(pd.Series({"y": 1, "x": 2}), name="b")  # Submitted as a reordered copy.
    client.submit(a, b, job_id="hinted", expected_use_counts={"a": 40, "b": 10})
    client.submit_pairs([(a, b)] * 2, job_ids=["pair", "other"], expected_use_counts={a: 1, b: 7})
    client.submit(a, b, job_id="plain")
    counts = {
        name: (job.a_use_count, job.b_use_count) for name, job in harness.get_records(JobRecord).items()
    }
    assert counts == {"hinted": (40, 10), "pair": (2, 7), "other": (2, 7), "plain": (1, 1)}
    for use_counts, message in (({a: 0}, "positive integers"), ({"c": 2}, "does not exist")):
        with pytest.raises(InvalidInputError, match=message):
            client.submit(a, b, expected_use_counts=use_counts)


GARBAGE_VALUES = [
    None,
    True,
    -1,
    0,
    2**31,
    2**70,
    1e308,
    "",
    "x",
    "\0",
    "\ud800",
    "é" * 999,
    [],
    [[]],
    {},
    {"a": 1},
]


def mutate_value(value, generator):
    if not value or not isinstance(value, dict | list) or generator.random() < 0.1:
        return generator.choice(GARBAGE_VALUES)
    key = generator.choice(list(value) if isinstance(value, dict) else range(len(value)))
    mutated = value.copy()
    mutated[key] = mutate_value(value[key], generator)
    return mutated


def test_garbage_never_causes_a_server_error(harness, client):
    generator = random.Random(0)
    client.upload([[1]], name="x")
    matrix_id = create_upload(harness)
    label_fields = {
        "label_chunks": upload_chunks(harness, matrix_id)["chunks"],
        "row_labels": {"sha256": "0", "is_counter": False, "has_duplicates": False},
        "source_id": "x",
        "ttl_s": 1,
    }
    requests = [
        ("/v1/jobs", {"jobs": [{"a": "x", "b": "x", "id": "j"}], "deadline_s": 5, "result_ttl_s": 5}),
        ("/v1/wait", {"run_ids": ["x"], "wait_s": 0}),
        (f"/v1/uploads/{matrix_id}/commit", upload_chunks(harness, matrix_id) | label_fields),
    ]
    calls = [("POST", path, mutate_value(body, generator)) for path, body in requests for _ in range(100)]
    for route in ROUTES:
        for body in (b"\xff", b'"\xff"', b"[" * 100_000, b'{"x":1}', None):
            segment = generator.choice(["x", "%00", "%ff", "%2F", "a" * 300, matrix_id])
            query = generator.choice(["", "", "?run_id=%ff", "?wait_s=nan", "?x=1"])
            calls.append((route.method, re.sub(r"\{\w+\}", segment, route.path) + query, body))
    for method, path, body in calls:
        status, reply = harness.send_request(method, path, body)
        assert status == 200 or (400 <= status < 500 and json.loads(reply)["error"]), (method, path, body)
    assert harness.send_request("POST", "/v1/jobs", b" " * (api.MAX_REQUEST_BYTES + 1))[0] == 413
    assert harness.send_request("POST", "/v1/jobs", b"x", headers={"Content-Encoding": "gzip"})[0] == 400
    assert harness.send_request("GET", "/missing")[0] == 404
    assert harness.send_request("PATCH", "/v1/jobs")[0] == 405
