"""Raw requests to one node, without the client's retries and failover."""

import contextlib
import http.client
import json
import ssl
from pathlib import Path
from typing import Any

from privmm.deploy.local.nodes import CoordinatorNode


def connect_to_node(
    node: CoordinatorNode, port: int, credential: Path, timeout_s: float
) -> http.client.HTTPSConnection:
    context = ssl.create_default_context(cafile=credential / "ca.pem")
    context.load_cert_chain(credential / "certificate.pem", credential / "key.pem")
    connection = http.client.HTTPSConnection(
        node.config.endpoint.host, port, timeout=timeout_s, context=context
    )
    connection.connect()
    return connection


def send_request(
    connection: http.client.HTTPSConnection, path: str, body: object, headers: dict[str, str]
) -> None:
    connection.request("POST", path, json.dumps(body), headers)


def call_etcd(node: CoordinatorNode, path: str, body: object, timeout_s: float) -> Any:
    port, credential = node.config.endpoint.etcd_client_port, node.directory / "etcd-credential"
    with contextlib.closing(connect_to_node(node, port, credential, timeout_s)) as connection:
        send_request(connection, f"/v3/maintenance/{path}", body, {})
        return json.loads(connection.getresponse().read())
