"""Stalls and retries of .npy uploads."""

import contextlib
import http.client
import json

import numpy as np
import pytest

from privmm.coordinator.api import npy_streams
from privmm.coordinator.api.routing import MAX_STREAM_COUNT
from privmm.metadata.records import MatrixRecord, UploadRecord
from privmm.protocol.api import REQUEST_ID_HEADER
from privmm.protocol.identity import create_client_context
from tests.api.harness import HOST, wait_until
from tests.api.test_http import encode_npy

BODY = encode_npy(np.eye(3, dtype=np.int8))
HEADERS = {REQUEST_ID_HEADER: "one-request"}


@contextlib.contextmanager
def open_stalled_upload(harness, name, body, headers=None):
    """Send `body`, and announce one byte more than a whole array."""
    context, port = create_client_context(harness.credential_directory), harness.nodes[0].config.endpoint.port
    with contextlib.closing(
        http.client.HTTPSConnection(HOST, port, context=context, timeout=30)
    ) as connection:
        connection.request(
            "PUT", f"/v1/matrices/{name}", body, {"Content-Length": len(BODY) + 1} | (headers or {})
        )
        yield connection


@pytest.mark.parametrize("body", [BODY[:-1], BODY], ids=["within_the_array", "after_the_array"])
def test_stalled_upload_ends_and_can_be_retried(harness, monkeypatch, body):
    with monkeypatch.context() as patch:
        patch.setattr(npy_streams, "IDLE_TIMEOUT_S", 0.2)
        with open_stalled_upload(harness, "a", body, HEADERS) as connection:
            assert connection.getresponse().status == 408
    assert not harness.get_records(UploadRecord)
    assert harness.send_request("PUT", "/v1/matrices/a", BODY, headers=HEADERS)[0] == 200


def test_upload_that_found_no_slot_can_be_retried(harness):
    with contextlib.ExitStack() as uploads:
        for index in range(MAX_STREAM_COUNT):
            uploads.enter_context(open_stalled_upload(harness, f"stalled-{index}", BODY[:-1]))
        wait_until(lambda: len(harness.get_records(UploadRecord)) == MAX_STREAM_COUNT)
        assert harness.send_request("PUT", "/v1/matrices/a", BODY, headers=HEADERS)[0] == 429
    wait_until(lambda: harness.send_request("PUT", "/v1/matrices/b?overwrite=true", BODY)[0] == 200)
    assert harness.send_request("PUT", "/v1/matrices/a", BODY, headers=HEADERS)[0] == 200


@pytest.mark.parametrize("query", ["", "?overwrite=true"])
def test_retry_returns_the_same_matrix_until_it_is_replaced(harness, query):
    def upload_matrix(headers, name="a", query=query):
        status, body = harness.send_request("PUT", f"/v1/matrices/{name}{query}", BODY, headers=headers)
        return status, json.loads(body).get("id")

    status, matrix_id = upload_matrix(HEADERS)
    assert status == 200 and upload_matrix(HEADERS) == (200, matrix_id)
    assert list(harness.get_records(MatrixRecord)) == [matrix_id] and not harness.get_records(UploadRecord)
    assert upload_matrix(HEADERS, name="b")[0] == 409
    status, new_id = upload_matrix({}, query="?overwrite=true")
    assert status == 200 and upload_matrix(HEADERS)[0] == 409
    assert json.loads(harness.send_request("GET", "/v1/matrices/a")[1])["id"] == new_id


def test_retried_commit_of_a_matrix_that_was_deleted_since_reports_a_conflict(harness):
    matrix_id = json.loads(harness.send_request("POST", "/v1/uploads")[1])["matrix_id"]
    request = (
        "POST",
        f"/v1/uploads/{matrix_id}/commit",
        {"shape": [0, 1], "value_bits": 8, "chunks": [], "statistics": {}},
    )
    assert harness.send_request(*request, headers=HEADERS)[0] == 200
    assert harness.send_request("DELETE", f"/v1/matrices/{matrix_id}")[0] == 200
    wait_until(lambda: not harness.get_records(MatrixRecord))
    assert [harness.send_request(*request, headers=headers)[0] for headers in (HEADERS, {})] == [409, 404]
