"""The worker's side of enrollment: joining with a token, and fetching an operator's renewals."""

import contextlib
import http.client
import logging
import random
import ssl
import tempfile
import time
from collections.abc import Sequence
from http import HTTPStatus
from pathlib import Path

import msgspec
from cryptography.hazmat.primitives import serialization

from privmm.config import Endpoint, WorkerConfig, save_config
from privmm.deploy.credentials.tokens import JoinToken
from privmm.deploy.deployment import CREDENTIAL_DIRECTORY, create_worker_config, get_config_path
from privmm.errors import ClusterUnavailableError, InvalidInputError
from privmm.private_files import create_private_directory, synchronize_path, write_private_file
from privmm.protocol.access_versions import (
    ACCESS_VERSION_HEADER,
    AccessVersionStore,
    create_headers,
    write_access_versions,
)
from privmm.protocol.api import ErrorReply
from privmm.protocol.certificates import PEM, format_expiry, generate_key, serialize_key, serialize_public_key
from privmm.protocol.enrollment_api import JOIN_PATH, RENEWAL_PATH, CertificateReply, CertificateRequest
from privmm.protocol.identity import (
    CA_FILE_NAME,
    CERTIFICATE_FILE_NAME,
    KEY_FILE_NAME,
    create_client_context,
    load_identity,
)

_REQUEST_TIMEOUT_S = 15.0
_JOIN_RETRY_DELAY_S = 1.0
_MIN_POLL_INTERVAL_S = 0.5
_MAX_POLL_INTERVAL_S = 600.0
_POLLING_PERIOD_S = 24 * 3600.0
"""A worker asks for renewals only this long before its certificate expires."""
_logger = logging.getLogger(__name__)


def join_cluster(token: JoinToken, directory: Path, addresses: Sequence[Endpoint] = ()) -> None:
    """Make `directory` the node directory of the token's worker. Retry until the token expires.

    The key is on disk before the first request, so a repeated call after a crash uses the token once.
    An earlier credential of the same name stays until the join has succeeded.
    """
    credential_directory, coordinators = directory / CREDENTIAL_DIRECTORY, [*addresses] or token.coordinators
    authority_path, authority_pem = credential_directory / CA_FILE_NAME, token.authority.public_bytes(PEM)
    if (credential_directory / CERTIFICATE_FILE_NAME).exists():
        worker = load_identity(credential_directory)
        if worker.serial == token.identity.serial:
            return
        is_same_worker = worker.name == token.identity.name and authority_path.read_bytes() == authority_pem
        if worker.expires_at > time.time() and not is_same_worker:
            raise InvalidInputError(
                f"{directory} holds the valid credential of {worker.name}, and a machine must not hold two: "
                "omit --join, or revoke that worker and delete the directory"
            )
    token.check_expiry()
    create_private_directory(credential_directory)
    if not (key_path := credential_directory / f"joining-{token.identity.serial}.pem").exists():
        write_private_file(key_path, serialize_key(generate_key()))
    with tempfile.TemporaryDirectory(dir=credential_directory) as token_directory:
        token.write_credential(Path(token_directory))
        context = create_client_context(Path(token_directory))
    write_private_file(authority_path, authority_pem)
    write_access_versions(credential_directory, token.access_versions)
    certificate, last_error = None, ""
    while certificate is None:
        token.check_expiry()
        try:
            certificate = _request_certificate(context, coordinators, JOIN_PATH, key_path)
        except ClusterUnavailableError as error:
            if str(error) != last_error:
                _logger.warning("join_delayed", extra={"error": (last_error := str(error))})
            time.sleep(_JOIN_RETRY_DELAY_S * random.uniform(0.5, 1.5))
    config = create_worker_config(coordinators, memory_bytes=token.memory_bytes, disk_bytes=token.disk_bytes)
    # The certificate marks a finished join, so all else must be durable before it.
    save_config(config_path := get_config_path(directory, "worker"), config)
    for path in (config_path, directory, directory.absolute().parent):
        synchronize_path(path)
    write_private_file(credential_directory / KEY_FILE_NAME, key_path.read_bytes())
    write_private_file(credential_directory / CERTIFICATE_FILE_NAME, certificate.encode())
    for path in credential_directory.glob("joining-*.pem"):
        path.unlink()
    _logger.info("worker_joined", extra={"worker": token.identity.name})


def fetch_renewals(config: WorkerConfig, learned_endpoints: Sequence[Endpoint] = ()) -> InvalidInputError:
    """Install each renewal of this worker's certificate. Return the cause once that has expired.

    Another thread keeps `learned_endpoints` current.
    """
    directory, last_error = config.credential_directory, ""
    identity = load_identity(directory)
    expires_at = identity.expires_at
    while (remaining_s := expires_at - time.time()) > 0:
        try:
            if remaining_s < _POLLING_PERIOD_S:
                context = create_client_context(directory)
                endpoints = list({*config.coordinators, *learned_endpoints})
                if certificate := _request_certificate(
                    context, endpoints, RENEWAL_PATH, directory / KEY_FILE_NAME
                ):
                    write_private_file(directory / CERTIFICATE_FILE_NAME, certificate.encode())
                    _logger.info("certificate_renewed")
        except (ClusterUnavailableError, InvalidInputError, OSError) as error:
            if str(error) != last_error:
                _logger.warning("renewal_unavailable", extra={"error": (last_error := str(error))})
        time.sleep(min(max(remaining_s / 8, _MIN_POLL_INTERVAL_S), _MAX_POLL_INTERVAL_S))
        with contextlib.suppress(InvalidInputError):  # An operator may be copying the file.
            expires_at = load_identity(directory).expires_at
    return InvalidInputError(
        f"this worker's certificate expired on {format_expiry(expires_at)} by this machine's clock, which "
        f"reads {format_expiry(time.time())}: correct the clock, or start the worker with the token from "
        f"`privmm worker token {identity.name}`, and renew workers that outlive their certificates with "
        "`privmm worker renew` or `reconcile`"
    )


def _request_certificate(
    context: ssl.SSLContext, coordinators: Sequence[Endpoint], path: str, key_path: Path
) -> str | None:
    """Ask each coordinator once. Raise InvalidInputError for a refusal, which no retry changes."""
    key = serialization.load_pem_private_key(key_path.read_bytes(), None)
    body, versions = (
        CertificateRequest(serialize_public_key(key.public_key())),
        AccessVersionStore(key_path.parent),
    )
    causes: dict[str, Exception] = {}
    for endpoint in random.sample(coordinators, len(coordinators)):
        try:
            return _post_request(context, endpoint, path, body, versions).certificate
        except (OSError, http.client.HTTPException, msgspec.DecodeError, ClusterUnavailableError) as error:
            causes[f"{endpoint.host}:{endpoint.port}"] = error
    listing = "; ".join(f"{address}: {causes[address]}" for address in sorted(causes))
    if all(isinstance(error, ssl.SSLCertVerificationError) for error in causes.values()):
        raise InvalidInputError(
            f"the token or credential belongs to another cluster, or the coordinators' certificates have "
            f"expired, or this machine's clock, which reads {format_expiry(time.time())}, is wrong "
            f"({listing})"
        )
    raise ClusterUnavailableError(f"no coordinator answered ({listing})")


def _post_request(
    context: ssl.SSLContext,
    endpoint: Endpoint,
    path: str,
    body: CertificateRequest,
    versions: AccessVersionStore,
) -> CertificateReply:
    connection = http.client.HTTPSConnection(
        endpoint.host, endpoint.port, timeout=_REQUEST_TIMEOUT_S, context=context
    )
    seen_versions = versions.select_versions()
    with contextlib.closing(connection):
        connection.request("POST", path, msgspec.json.encode(body), create_headers(seen_versions))
        response = connection.getresponse()
        content = response.read()
    if version := response.getheader(ACCESS_VERSION_HEADER):
        versions.replace_versions(seen_versions, version)
    if response.status == HTTPStatus.OK:
        return msgspec.json.decode(content, type=CertificateReply)
    message = msgspec.json.decode(content, type=ErrorReply).error
    if response.status >= HTTPStatus.INTERNAL_SERVER_ERROR:
        raise ClusterUnavailableError(message)
    raise InvalidInputError(message)
