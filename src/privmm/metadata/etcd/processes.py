"""What the members of etcd report about their own processes, at their client URLs."""

import asyncio
import contextlib
import re
import time
from collections.abc import Iterable
from typing import NamedTuple

import msgspec

from privmm.metadata.etcd.gateway import REQUEST_TIMEOUT_S, EtcdError, EtcdGateway, decode_reply
from privmm.metadata.etcd.router import PROBE_READ

_START_TIME_PATTERN = re.compile(
    rb'\netcd_server_id\{server_id="(\w+)".*?\nprocess_start_time_seconds (\S+)', re.DOTALL
)
_FSYNC_PATTERN = re.compile(
    rb"\netcd_disk_wal_fsync_duration_seconds_sum (\S+)\netcd_disk_wal_fsync_duration_seconds_count (\S+)"
    rb'.*?\netcd_server_id\{server_id="(\w+)".*?\netcd_server_is_leader (\d)',
    re.DOTALL,
)
_LISTEN_OPTION_PATTERN = re.compile(r"(?:^| )--?listen-client(?:-http)?-urls[= ](\S+)")


class _Variables(msgspec.Struct):
    cmdline: list[str]


class MemberMetrics(NamedTuple):
    url: str
    fetch_s: float
    """The time to fetch the metrics, which are about 10 kB."""
    total_fsync_s: float
    """Of the write-ahead log, since the member's start."""
    fsync_count: float
    is_leader: bool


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


async def read_member_metrics(gateway: EtcdGateway, urls: Iterable[str]) -> dict[str, MemberMetrics]:
    """Return, by member ID in decimal, those of each member that answers."""
    metrics, started_at = {}, time.monotonic()

    async def read_metrics(url: str) -> None:
        with contextlib.suppress(EtcdError):
            if match := _FSYNC_PATTERN.search(await gateway.fetch_page(url, "metrics")):
                metrics[str(int(match[3], 16))] = MemberMetrics(
                    url, time.monotonic() - started_at, float(match[1]), float(match[2]), match[4] == b"1"
                )

    await asyncio.gather(*map(read_metrics, urls))
    return metrics


async def list_plaintext_listeners(gateway: EtcdGateway, url: str) -> list[str]:
    """Return the http:// client URLs on the member's command line. No request is sent to them."""
    with contextlib.suppress(EtcdError):
        command = " ".join(decode_reply(await gateway.fetch_page(url, "debug/vars"), _Variables).cmdline)
        listeners = ",".join(_LISTEN_OPTION_PATTERN.findall(command)).split(",")
        return [listener for listener in listeners if listener.startswith("http://")]
    return []
