"""A batch finds the coordinators on its own machine. The checks only bind sockets, and send nothing."""

import asyncio

from privmm.client.local_hosts import LocalHosts

DOCUMENTATION_ADDRESS = "192.0.2.77"


async def test_only_addresses_of_this_machine_are_selected():
    local_hosts, hosts = LocalHosts(), {"127.0.0.1", "localhost", DOCUMENTATION_ADDRESS}
    assert local_hosts.select(hosts) == ()
    await asyncio.gather(*local_hosts._checks.values())
    assert sorted(local_hosts.select(hosts)) == ["127.0.0.1", "localhost"]
