"""Where a worker listens for its peers, and which of their addresses it connects to."""

import ipaddress
import socket

from privmm.errors import InvalidInputError
from privmm.protocol import tls_sockets


def _parse_address(host: str) -> ipaddress.IPv4Address | ipaddress.IPv6Address:
    address = ipaddress.ip_address(host)
    return getattr(address, "ipv4_mapped", None) or address


def is_loopback(host: str) -> bool:
    return _parse_address(host).is_loopback


def is_permitted(host: str, permits_loopback: bool) -> bool:
    """`host` is an untrusted worker's word. Names are refused, so that it cannot cause a DNS query."""
    try:
        address = _parse_address(host)
    except ValueError:
        return False
    if address.is_loopback:
        return permits_loopback
    return not (
        address.is_link_local or address.is_multicast or address.is_unspecified or address.is_reserved
    )


def resolve_own_host(host: str) -> str:
    """Return the IP address that this worker announces for `peer_host`."""
    try:
        addresses = socket.getaddrinfo(host.strip("[]"), None, type=socket.SOCK_STREAM)
    except (OSError, UnicodeError) as error:
        raise InvalidInputError(f"cannot resolve peer_host {host!r}: {error}") from error
    address = str(min(addresses, key=lambda item: item[0] != socket.AF_INET)[4][0])
    if not is_permitted(address, permits_loopback=True):
        raise InvalidInputError(
            f"peer_host must be an address at which other workers reach this one, not {address}"
        )
    return address


def create_listener(host: str | None, port: int) -> socket.socket:
    """Listen on all interfaces, since `host` may be a NAT's, unless `host` is a loopback address."""
    wildcard_host = "::" if socket.has_dualstack_ipv6() else "0.0.0.0"
    try:
        return tls_sockets.create_listener(host if host and is_loopback(host) else wildcard_host, port)
    except OSError as error:
        raise InvalidInputError(f"cannot listen on peer_port {port}: {error}") from error
