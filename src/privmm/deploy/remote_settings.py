"""Validated settings of a cluster whose nodes an operator starts, on separate machines."""

import ipaddress
import itertools
from collections.abc import Collection, Sequence
from typing import Any

import msgspec

from privmm.config import Endpoint, count_ports
from privmm.deploy.deployment import ClusterSettings, choose_etcd_members
from privmm.deploy.ports import LOOPBACK_HOST
from privmm.errors import InvalidInputError

_PORT_LIMIT = 65536


def create_remote_settings(
    endpoints: Sequence[Endpoint], bind_host: str | None, etcd_urls: Sequence[str], **fields: Any
) -> ClusterSettings:
    """`fields` are further fields of ClusterSettings."""
    if not all(url.startswith("https://") for url in etcd_urls):
        raise InvalidInputError("each --etcd-url must start with https://, because etcd stores mask keys")
    if etcd_urls and len(endpoints) < 2:
        raise InvalidInputError(
            "with --etcd-url, each chunk has two copies: give --address for at least two coordinators, "
            "or omit --etcd-url for one coordinator with SQLite"
        )
    coordinators = {f"coordinator-{index}": endpoint for index, endpoint in enumerate(endpoints)}
    settings = ClusterSettings(
        coordinators=coordinators,
        etcd_members=[] if etcd_urls else choose_etcd_members(list(coordinators)),
        etcd_urls=list(etcd_urls),
        bind_host=bind_host or LOOPBACK_HOST,
        **fields,
    )
    check_endpoints(endpoints, settings)
    try:
        return msgspec.convert(msgspec.to_builtins(settings), ClusterSettings)
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"invalid setting: {error}") from error


def check_endpoints(endpoints: Collection[Endpoint], settings: ClusterSettings) -> None:
    try:
        is_loopback_only = ipaddress.ip_address(settings.bind_host).is_loopback
    except ValueError:
        raise InvalidInputError(
            f"--bind-host must be an IP address such as 0.0.0.0, not {settings.bind_host!r}"
        ) from None
    port_count = count_ports(settings.shard_count or 1)
    for endpoint in endpoints:
        if is_loopback_only and endpoint.host not in ("localhost", settings.bind_host):
            raise InvalidInputError(
                f"coordinators that listen on {settings.bind_host} cannot be reached at {endpoint.host}: "
                "create the cluster with --bind-host 0.0.0.0"
            )
        if endpoint.port + port_count > _PORT_LIMIT:
            raise InvalidInputError(
                f"a coordinator needs {port_count} ports from {endpoint.port}: choose a lower port"
            )
    for first, second in itertools.combinations(endpoints, 2):
        if first.host == second.host and abs(first.port - second.port) < port_count:
            raise InvalidInputError(
                f"ports {first.port} and {second.port} on {first.host} are too close: "
                f"each coordinator needs {port_count} consecutive ports"
            )
