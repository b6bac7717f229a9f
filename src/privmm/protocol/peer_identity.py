"""A worker process's identity toward its peers: a self-signed certificate, which shards pin by fingerprint.

It chains to no authority and has no serverAuth, so no client takes a peer port for a coordinator.
"""

import contextlib
import datetime
from functools import cached_property

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.x509.oid import ExtendedKeyUsageOID
from OpenSSL import SSL, crypto

from privmm.errors import PrivmmError
from privmm.protocol.certificates import generate_key
from privmm.protocol.identity import create_subject, create_tls_context, get_certificate_identity
from privmm.protocol.peer_messages import Peer
from privmm.protocol.tls_connection import TlsConnection


class PeerCredential:
    """The key stays in memory. The certificate is valid while a shard lists it, whatever its dates say."""

    def __init__(self, name: str, point: int) -> None:
        self._key, subject = generate_key(), create_subject("worker", name, point)
        self._certificate = (
            x509.CertificateBuilder(subject, subject, self._key.public_key(), x509.random_serial_number())
            .not_valid_before(datetime.datetime(2000, 1, 1))
            .not_valid_after(datetime.datetime(9999, 12, 31))
            .add_extension(x509.ExtendedKeyUsage([ExtendedKeyUsageOID.CLIENT_AUTH]), critical=False)
            .sign(self._key, hashes.SHA256())
        )
        self.peer = Peer(name, point, self._certificate.fingerprint(hashes.SHA256()))

    @cached_property
    def context(self) -> SSL.Context:
        """It only proves possession of a certificate's key, so a server must look up `read_peer`."""
        context = create_tls_context(_is_leaf)
        context.set_mode(SSL.MODE_RELEASE_BUFFERS)
        context.use_certificate(self._certificate)
        context.use_privatekey(self._key)
        return context

    def create_client(self, peer: Peer) -> TlsConnection:
        """Return a connection whose handshake fails unless `peer` answers.

        It fails before this end sends its certificate. Otherwise a worker could announce the address of an
        honest one, which would take the refused connection for the loss of this worker.
        """

        def is_pinned(_: object, certificate: crypto.X509, error: int, depth: int, is_valid: int) -> bool:
            with contextlib.suppress(PrivmmError):
                return depth == 0 and read_peer(certificate) == peer
            return False

        tls = TlsConnection(self.context)
        tls.set_verify(SSL.VERIFY_PEER, is_pinned)
        tls.set_connect_state()
        return tls


def _is_leaf(_: object, certificate: crypto.X509, error: int, depth: int, is_valid: int) -> bool:
    return depth == 0


def read_peer(presented: crypto.X509 | None) -> Peer:
    """Return what a certificate claims. It is true only if a directory has an equal Peer.

    A worker that announces another's fingerprint gains nothing, since the name and the point then differ.
    """
    try:
        certificate = presented.to_cryptography() if presented else None
        identity = get_certificate_identity(certificate) if certificate else None
    except (ValueError, TypeError, x509.InvalidVersion) as error:
        raise PrivmmError(f"the peer's certificate is malformed: {error}") from error
    if certificate is None or identity is None or identity.role != "worker":
        raise PrivmmError("the peer presented no worker's certificate")
    return Peer(identity.name, identity.point, certificate.fingerprint(hashes.SHA256()))
