"""What the members of an external etcd report about their own processes, at their client URLs."""

import asyncio
import contextlib
import re
from collections.abc import Iterable

import msgspec

from privmm.metadata.etcd.gateway import REQUEST_TIMEOUT_S, EtcdError, EtcdGateway, decode_reply
from privmm.metadata.etcd.router import PROBE_READ

_START_TIME_PATTERN = re.compile(
    rb'\netcd_server_id\{server_id="(\w+)".*?\nprocess_start_time_seconds (\S+)', re.DOTALL
)
_LISTEN_OPTION_PATTERN = re.compile(r"(?:^| )--?listen-client(?:-http)?-urls[= ](\S+)")


class _Variables(msgspec.Struct):
    cmdline: list[str]


async def read_start_times(gateway: EtcdGateway, urls: Iterable[str]) -> dict[str, bytes]:
    """Return, by member ID, when the process of each member that has a quorum started."""
    start_times = {}

    async def read_start_time(url: str) -> None:
        with contextlib.suppress(EtcdError):
            has_quorum = await gateway.find_quorum([url], PROBE_READ, REQUEST_TIMEOUT_S)
            if has_quorum and (match := _START_TIME_PATTERN.search(await gateway.fetch_page(url, "metrics"))):
                start_times[match[1].decode()] = match[2]

    await asyncio.gather(*map(read_start_time, urls))
    return start_times


async def list_plaintext_listeners(gateway: EtcdGateway, url: str) -> list[str]:
    """Return the http:// client URLs on the member's command line. No request is sent to them."""
    with contextlib.suppress(EtcdError):
        command = " ".join(decode_reply(await gateway.fetch_page(url, "debug/vars"), _Variables).cmdline)
        listeners = ",".join(_LISTEN_OPTION_PATTERN.findall(command)).split(",")
        return [listener for listener in listeners if listener.startswith("http://")]
    return []
