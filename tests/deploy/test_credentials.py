import asyncio
import shutil
import ssl
import stat
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import aiohttp
import pytest
from aiohttp import web

from privmm import InvalidInputError, PrivmmError
from privmm.deploy.credentials.authority import CertificateAuthority
from privmm.deploy.credentials.registry import lock_registry
from privmm.field.primes import MAX_POINT
from privmm.protocol.authorization import IDENTITY_KEY, AccessGuard
from privmm.protocol.identity import (
    create_client_context,
    create_server_context,
    get_peer_identity,
    load_identity,
)


@pytest.fixture
def authority(tmp_path):
    return CertificateAuthority.create(tmp_path / "authority")


@pytest.fixture
def issue(authority, tmp_path):
    def issue_credential(role, name=None, **options):
        directory = tmp_path / (name or role)
        authority.issue(directory, role, name or role, **options)
        return directory

    return issue_credential


async def run_handshake(server_directory, client_context, host="127.0.0.1"):
    """Return the identity and the cipher that the server saw, or None if it refused the client."""
    seen = []

    def handle_connection(reader, writer):
        seen.append((get_peer_identity(writer.transport), writer.get_extra_info("cipher")))
        writer.close()

    context = create_server_context(server_directory)
    async with await asyncio.start_server(handle_connection, "127.0.0.1", 0, ssl=context) as server:
        reader, writer = await asyncio.open_connection(
            host, server.sockets[0].getsockname()[1], ssl=client_context
        )
        await asyncio.gather(reader.read(), return_exceptions=True)
        writer.close()
    return seen[0] if seen else None


@pytest.mark.parametrize("host", ["127.0.0.1", "localhost"])
async def test_handshake_proves_the_signed_identity(issue, host):
    worker = issue("worker", point=MAX_POINT)
    identity, (cipher, version, _) = await run_handshake(
        issue("coordinator"), create_client_context(worker), host
    )
    assert identity == load_identity(worker)
    assert (identity.role, identity.name, identity.point) == ("worker", "worker", MAX_POINT)
    assert version == "TLSv1.3" and "GCM" in cipher


@pytest.mark.parametrize("role", ["worker", "client"])
async def test_only_a_coordinator_certificate_is_valid_for_a_server(issue, role):
    with pytest.raises(ssl.SSLCertVerificationError, match="purpose"):
        await run_handshake(
            issue(role, "server", hosts=["127.0.0.1"]), create_client_context(issue("client"))
        )


async def test_server_refuses_another_authority_and_no_certificate(issue, tmp_path):
    server = issue("coordinator")
    CertificateAuthority.create(tmp_path / "other").issue(tmp_path / "foreign", "worker", "worker")
    with pytest.raises(ssl.SSLCertVerificationError):
        await run_handshake(server, create_client_context(tmp_path / "foreign"))
    shutil.copy(server / "ca.pem", tmp_path / "foreign")
    assert await run_handshake(server, create_client_context(tmp_path / "foreign")) is None
    anonymous = ssl.create_default_context(cafile=server / "ca.pem")
    anonymous.check_hostname = False
    assert await run_handshake(server, anonymous) is None


async def test_server_refuses_tls_1_2(issue):
    context = create_client_context(issue("client"))
    context.minimum_version = context.maximum_version = ssl.TLSVersion.TLSv1_2
    with pytest.raises((ssl.SSLError, ConnectionError)):
        await run_handshake(issue("coordinator"), context)


async def test_middleware_checks_role_and_revocation_on_every_request(issue):
    async def get_name(request):
        return web.json_response(request[IDENTITY_KEY].name)

    revoked = set()
    guard = AccessGuard(lambda request: "analyst", revoked.__contains__)
    application = web.Application(middlewares=[guard.authorize_request])
    application.router.add_get("/", get_name)
    runner = web.AppRunner(application)
    await runner.setup()
    await web.TCPSite(runner, "127.0.0.1", 0, ssl_context=create_server_context(issue("coordinator"))).start()
    client = issue("client")
    client_context, worker_context = create_client_context(client), create_client_context(issue("worker"))
    async with aiohttp.ClientSession(f"https://127.0.0.1:{runner.addresses[0][1]}") as session:

        async def send_request(context):
            async with session.get("/", ssl=context) as response:
                return response.status, await response.json()

        assert await send_request(client_context) == (200, "client")
        status, body = await send_request(worker_context)
        assert status == 403 and "has the worker role" in body["error"]
        revoked.add(load_identity(client).serial)
        status, body = await send_request(client_context)
        assert status == 403 and "revoked" in body["error"]
    await runner.cleanup()


def test_name_keeps_its_point(authority, issue):
    issue("worker", "first")
    directory = issue("worker", "second")
    before, key = load_identity(directory), (directory / "key.pem").read_bytes()
    CertificateAuthority.load(authority.directory).renew(directory)
    after = load_identity(directory)
    assert (after.name, after.point) == ("second", 2) and after.serial == before.serial
    assert (directory / "key.pem").read_bytes() == key
    create_client_context(directory)
    assert load_identity(issue("worker", "second")).point == 2
    with pytest.raises(InvalidInputError, match="holds point 2"):
        issue("worker", "second", point=3)
    with pytest.raises(InvalidInputError, match="already enrolled"):
        authority.register_identities("worker", ["second"])


def test_concurrent_enrollment_gives_distinct_names_and_points(authority, tmp_path):
    def enroll_worker(index):
        loaded = CertificateAuthority.load(authority.directory)
        [name] = loaded.register_identities("worker", [None])
        return loaded.issue(tmp_path / name, "worker", name)

    with ThreadPoolExecutor(8) as executor:
        issued = list(executor.map(enroll_worker, range(24)))
    assert sorted(item.point for item in issued) == list(range(1, 25))
    assert len({item.name for item in issued}) == 24


def test_points_are_distinct_until_exhausted_and_then_reused_evenly(authority):
    with lock_registry(authority.directory / "registry.sqlite") as registry:
        points = [registry.register_identity("worker", f"w{index}", 0) for index in range(2 * MAX_POINT + 5)]
    assert sorted(points[:MAX_POINT]) == list(range(1, MAX_POINT + 1))
    assert Counter(Counter(points).values()) == {2: MAX_POINT - 5, 3: 5}


def test_lost_registry_is_not_recreated(authority, issue):
    (authority.directory / "registry.sqlite").unlink()
    with pytest.raises(PrivmmError, match="registry"):
        issue("worker")


def test_revocation_covers_renewed_certificates_and_prevents_renewal(authority, issue):
    directory = issue("client")
    serials = [load_identity(directory).serial, authority.renew(directory).serial]
    assert authority.revoke_identities("client", ["client"]) == serials
    with pytest.raises(InvalidInputError, match="revoked"):
        authority.renew(directory)


def test_expired_credential_is_reported_and_renewable(authority, issue):
    directory = issue("client", lifetime_days=-0.5)
    with pytest.raises(InvalidInputError, match=r"expired.*privmm credential renew"):
        create_client_context(directory)
    authority.renew(directory)
    create_client_context(directory)


def test_renewal_refuses_a_certificate_of_another_authority(issue, tmp_path):
    with pytest.raises(InvalidInputError, match="did not issue"):
        CertificateAuthority.create(tmp_path / "other").renew(issue("worker"))


@pytest.mark.parametrize(
    ("role", "name", "point"),
    [
        ("worker", "w", MAX_POINT + 1),
        ("worker", "w", -1),
        ("client", "c", 1),
        ("admin", "a", 0),
        ("worker", "../w", 0),
    ],
)
def test_invalid_identity_is_refused(authority, tmp_path, role, name, point):
    with pytest.raises(InvalidInputError):
        authority.issue(tmp_path / "credential", role, name, point=point)
    assert not (tmp_path / "credential").exists()


def test_secret_files_are_private(authority, issue):
    for directory in (authority.directory, issue("worker")):
        assert stat.S_IMODE(directory.stat().st_mode) == 0o700
        assert {stat.S_IMODE(path.stat().st_mode) for path in directory.iterdir()} == {0o600}
