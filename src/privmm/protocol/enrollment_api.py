"""The enrollment protocol, by which a worker gets its certificate from a coordinator. It carries no data."""

from typing import Annotated

import msgspec

from privmm.protocol.api import Reply, Request
from privmm.protocol.certificates import DAY_S

JOIN_PATH = "/enrollment/join"
RENEWAL_PATH = "/enrollment/renew"
WORKER_LIFETIME_S = DAY_S
MAX_RENEWAL_S = 30 * DAY_S
"""No coordinator signs a certificate that lasts longer, so a worker's revocation can end."""


class CertificateRequest(Request, frozen=True):
    public_key: Annotated[bytes, msgspec.Meta(max_length=256)]
    """A P-256 key, as a DER SubjectPublicKeyInfo."""


class CertificateReply(Reply, frozen=True):
    certificate: str | None
    """PEM, or None if no operator has renewed this worker beyond its present certificate."""
