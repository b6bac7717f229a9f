"""A request that the HTTP parser refuses gets a JSON error, and is not quoted in the log."""

import http.client
import json
import socket

import pytest

from privmm import LocalCluster
from privmm.protocol.identity import create_client_context
from tests.waiting import wait_until


@pytest.fixture(scope="module")
def cluster():
    with LocalCluster(workers=0, collusion_threshold=1, shards_per_coordinator=1) as started:
        yield started


@pytest.mark.parametrize("is_data_port", [False, True])
@pytest.mark.parametrize("name", ["oncology-zoë", "oncology 2027"])
def test_unencoded_name_stays_out_of_the_log(cluster, name, is_data_port):
    coordinator = cluster.coordinators[0]
    endpoint, error_count = (
        coordinator.config.endpoint,
        coordinator.log_path.read_text().count("library_message"),
    )
    with cluster.connect() as client:
        context = create_client_context(client.config.credential_directory)
    address = endpoint.host, endpoint.get_data_port(0) if is_data_port else endpoint.port
    with context.wrap_socket(
        socket.create_connection(address, 60), server_hostname=endpoint.host
    ) as connection:
        connection.sendall(f"GET /v1/matrices/{name} HTTP/1.1\r\nHost: h\r\n\r\n".encode())
        with http.client.HTTPResponse(connection) as response:
            response.begin()
            assert response.status == 400
            body = response.read()
    wait_until(lambda: coordinator.log_path.read_text().count("library_message") > error_count)
    assert "oncology" not in coordinator.log_path.read_text()
    assert json.loads(body)["error"].startswith("malformed HTTP request")
