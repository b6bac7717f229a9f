"""Finds the coordinators that share the client's machine, so that their shards can serve its products."""

import asyncio
from collections.abc import Iterable


class LocalHosts:
    def __init__(self) -> None:
        self._checks: dict[str, asyncio.Task[bool]] = {}

    def select(self, hosts: Iterable[str]) -> tuple[str, ...]:
        """Return the `hosts` that are known to be local. A slow name lookup delays no caller."""
        for host in hosts - self._checks.keys():
            self._checks[host] = asyncio.create_task(is_local_host(host))
        return tuple(host for host, check in self._checks.items() if check.done() and check.result())


async def is_local_host(host: str) -> bool:
    """A socket can bind only to an address of its own machine. No packet is sent."""
    try:
        transport, _ = await asyncio.get_running_loop().create_datagram_endpoint(
            asyncio.DatagramProtocol, local_addr=(host, 0)
        )
    except OSError:
        return False
    transport.close()
    return True
