"""What each role's credential opens, on the API port and on the data ports."""

import re
import shutil
import sqlite3

import numpy as np
import pytest
from cryptography import x509

import privmm
from privmm.coordinator.api import enrollment
from privmm.coordinator.api.application import ROUTES
from privmm.coordinator.api.routing import RouteTable
from privmm.deploy.credentials import registry
from privmm.deploy.credentials.authority import CertificateAuthority
from privmm.protocol.certificates import PEM, Signer, generate_key, serialize_key
from privmm.protocol.identity import create_subject, get_certificate_identity, load_identity
from tests.deploy.helpers import check_product, enroll_node, send_request

MONITOR_PATHS = {"/health", "/metrics"}
ANALYST_READ_PATHS = {"/openapi.json", "/v1/cluster", "/v1/overview", "/v1/coordinators", "/v1/workers"}
ANALYST_PREFIXES = (
    "/v1/matrices",
    "/v1/uploads",
    "/v1/jobs",
    "/v1/wait",
    "/v1/batches",
    "/v1/products",
    "/v1/consumers",
    "/v1/runs",
    "/v1/fleet",
)
PROVISIONER_PREFIXES = ("/v1/provisioning/", "/v1/renewals", "/v1/coordinators")
CHUNK_ID = f"m-{'0' * 32}.{'0' * 24}"


@pytest.fixture(scope="module")
def cluster():
    with privmm.LocalCluster(3, 1, shards_per_coordinator=1) as started:
        yield started


def get_status(cluster, directory, method, path):
    port = cluster.coordinators[0].config.endpoint.port
    return send_request(directory / "credential", port, method, re.sub(r"\{\w+\}", "absent", path), b"?")[0]


@pytest.mark.parametrize("role", ["monitor", "analyst", "provisioner", "operator", "worker"])
def test_each_role_opens_exactly_its_api_routes(cluster, run_cli, role):
    if role == "worker":
        directory = cluster.workers[0].directory
    else:
        directory = enroll_node(
            run_cli, cluster, "client", "--role", role, *["--max-workers", 1] * (role == "provisioner")
        )
    for route in ROUTES:
        is_for_analyst = route.path in ANALYST_READ_PATHS or route.path.startswith(ANALYST_PREFIXES)
        expected = {
            "worker": False,
            "monitor": route.path in MONITOR_PATHS,
            "analyst": route.path in MONITOR_PATHS or is_for_analyst,
            "provisioner": route.path.startswith(PROVISIONER_PREFIXES),
            "operator": (route.method, route.path) != ("DELETE", "/v1/epoch"),
        }[role]
        assert (get_status(cluster, directory, route.method, route.path) != 403) == expected, route.path
    statuses = {route.role: get_status(cluster, directory, "POST", route.path) for route in enrollment.routes}
    assert statuses == {"token": 403, "worker": 400 if role == "worker" else 403}


@pytest.mark.parametrize(
    ("role", "expected"), [("monitor", [403] * 3), ("provisioner", [403] * 3), ("analyst", [204, 404, 403])]
)
def test_roles_on_a_data_port(cluster, run_cli, role, expected):
    options = ["--max-workers", 1] * (role == "provisioner")
    directory = enroll_node(run_cli, cluster, "client", "--role", role, *options) / "credential"
    port = cluster.coordinators[0].config.endpoint.get_data_port(0)
    requests = [("GET", "/ping"), ("GET", f"/chunks/{CHUNK_ID}"), ("PUT", f"/replicas/{CHUNK_ID}")]
    assert [send_request(directory, port, *request)[0] for request in requests] == expected


def test_a_new_client_is_an_analyst_also_after_renewal(cluster, run_cli):
    directory = enroll_node(run_cli, cluster, "client", "alice")
    run_cli("credential", "renew", directory, "-d", cluster.data_directory)
    np.save("a.npy", np.array([[3]]))
    run_cli("multiply", "a.npy", "a.npy", "-o", "c.npy", "--profile", directory)
    assert np.load("c.npy").item() == 9
    cluster.connect().set_policy(max_holder_ratio=1.125)
    with privmm.Client.from_file(directory / "client.toml") as client:
        check_product(client)
        assert client.get_overview().audit_events == []
        with pytest.raises(
            privmm.PrivmmError, match="needs the operator role, and alice has the analyst role"
        ):
            client.reinstate_worker("worker-0")
    options = ["-d", cluster.data_directory, "--profile", directory]
    assert (
        "operator role" in run_cli("credential", "revoke", "client", "operator", *options, exit_code=1).stderr
    )
    assert not any(
        item.is_revoked
        for item in CertificateAuthority.load(directory.parents[1] / "authority").list_certificates()
    )


@pytest.mark.parametrize(
    ("path", "expected"),
    [
        ("/v1/batches/{id}", "analyst"),
        ("/v1/jobs", "analyst"),
        ("/v1/jobserver", "operator"),
        ("/x", "operator"),
    ],
)
def test_the_default_role_of_a_route(path, expected):
    routes = RouteTable()
    routes.add("GET", path)(lambda call: None)
    assert routes[0].role == expected


def test_the_worker_issuer_can_certify_only_workers(cluster, tmp_path):
    source = cluster.coordinators[0].config.credential_directory
    issuer, key = Signer.load(source / "worker-issuer.pem", source / "worker-issuer-key.pem"), generate_key()
    directory = tmp_path / "credential"
    directory.mkdir()
    shutil.copy(source / "ca.pem", directory)
    (directory / "key.pem").write_bytes(serialize_key(key))

    def request_health(role, point):
        certificate = issuer.sign_certificate(create_subject(role, "name", point), key.public_key(), 2**32)
        (directory / "certificate.pem").write_bytes(certificate.public_bytes(PEM))
        return get_status(cluster, tmp_path, "GET", "/health")

    assert request_health("worker", 1) == 403
    for role, point in (("client", 0), ("coordinator", 0), ("token", 1)):
        with pytest.raises(OSError):
            request_health(role, point)
    assert not list(cluster.coordinators[0].directory.rglob("ca-key.pem"))


@pytest.mark.parametrize(
    "subject",
    [
        "OU=worker,OU=client,CN=name,N=0",
        "OU=worker,OU=coordinator,CN=name,N=0",
        "OU=worker,CN=name,N=1,OU=client,N=0,T=operator",
        "OU=worker,OU=token,CN=name,N=1",
        "OU=worker,CN=name,CN=other,N=1",
        "OU=worker,CN=name,N=1,N=2",
        "OU=worker,OU=worker,CN=name,N=1",
    ],
)
def test_a_subject_with_a_repeated_attribute_opens_nothing(cluster, tmp_path, subject):
    config, key = cluster.coordinators[0].config, generate_key()
    source = config.credential_directory
    issuer = Signer.load(source / "worker-issuer.pem", source / "worker-issuer-key.pem")
    oids = {"OU": "2.5.4.11", "CN": "2.5.4.3", "N": "2.5.4.5", "T": "2.5.4.12"}
    pairs = (item.split("=") for item in subject.split(","))
    name = x509.Name([x509.NameAttribute(x509.ObjectIdentifier(oids[kind]), value) for kind, value in pairs])
    shutil.copy(source / "ca.pem", tmp_path)
    (tmp_path / "key.pem").write_bytes(serialize_key(key))
    certificate = issuer.sign_certificate(name, key.public_key(), 2**32)
    (tmp_path / "certificate.pem").write_bytes(certificate.public_bytes(PEM))
    for request in (
        (config.endpoint.port, "GET", "/v1/audit"),
        (config.endpoint.port, "POST", "/enrollment/join"),
        (config.endpoint.port, "POST", "/enrollment/renew"),
        (config.endpoint.get_data_port(0), "GET", "/ping"),
    ):
        status, body = send_request(tmp_path, *request)
        assert status == 403 and b"repeats an attribute" in body


@pytest.mark.parametrize(("role", "point"), [("client", 0), ("coordinator", 0), ("token", 1)])
def test_only_the_root_issues_other_roles_whatever_the_handshake_accepts(cluster, role, point):
    source = cluster.coordinators[0].config.credential_directory
    issuer = Signer.load(source / "worker-issuer.pem", source / "worker-issuer-key.pem")
    subject = create_subject(role, "name", point)
    with pytest.raises(privmm.PrivmmError, match="the worker issuer signed"):
        get_certificate_identity(issuer.sign_certificate(subject, generate_key().public_key(), 2**32))


def test_a_registry_of_version_1_is_migrated(tmp_path):
    authority = CertificateAuthority.create(tmp_path / "authority")
    with sqlite3.connect(authority.directory / "registry.sqlite") as connection:
        assert connection.execute("PRAGMA user_version").fetchone() == (1,)
        for row in (("a", "client", "alice", 0), ("b", "worker", "w", 1)):
            connection.execute("INSERT INTO certificates VALUES (?, ?, ?, 5.0, ?)", row)
            connection.execute("INSERT INTO identities VALUES (?, ?, ?)", row[1:])
    connection.close()
    client, worker = authority.list_certificates()
    assert client == registry.IssuedCertificate("client", "alice", 0, "a", 5.0, False, "operator")
    assert (worker.point, worker.is_revoked, worker.client_role) == (1, True, None) and worker.revoked_at
    authority.issue(tmp_path / "bob", "client", "bob", client_role="monitor")
    assert load_identity(tmp_path / "bob").client_role == "monitor"
