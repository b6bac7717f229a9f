"""Replays a stopped member's log on a copy of its database, which shows every write that the member holds.

The database lacks the log's last entries, and damage can change how they are applied. So etcd itself applies
them. It runs without a certificate, so it reaches no peer, wins no election and expires no lease.
"""

import asyncio
import contextlib
import dataclasses
import re
import secrets
import shutil
from collections.abc import AsyncIterator
from pathlib import Path

import aiohttp

from privmm.deploy.etcd.database import compute_digest
from privmm.deploy.etcd.directory import DATABASE_PATH, REPLAY_PREFIX
from privmm.deploy.etcd.log import LogSummary, append_commit_record
from privmm.deploy.etcd.process import EtcdProcess, start_etcd
from privmm.deploy.etcd.versions import find_etcd
from privmm.errors import ClusterUnavailableError
from privmm.metadata.checksums import CorruptRecordError

_POLL_INTERVAL_S = 0.01
_BASE_TIMEOUT_S = 120.0
_MIN_BYTES_PER_S = 1 << 20
_APPLIED_INDEX_PATTERN = re.compile(r"\netcd_server_proposals_applied_total (\S+)")
_OPTIONS = (
    "--data-dir=.",
    # Each URL names a socket in the working directory.
    "--listen-peer-urls=unix://peer:0",
    "--listen-client-urls=unix://client:0",
    "--advertise-client-urls=unix://client:0",
    "--listen-metrics-urls=unix://metrics:0",
    # With no entry to apply, etcd first reports its applied index after an election timeout.
    "--heartbeat-interval=10",
    "--election-timeout=50",
    # Each entry is in the database's file once it counts as applied.
    "--backend-batch-limit=1",
    "--unsafe-no-fsync",
)


class ReplayError(ClusterUnavailableError):
    """The copy has failed, or etcd has exited or hung on it."""


class TruncatedLogError(CorruptRecordError):
    """The database has applied entries that the log lacks, so the log may have lost acknowledged writes."""


def compute_replay_timeout(data_directory: Path) -> float:
    with contextlib.suppress(OSError):
        return _BASE_TIMEOUT_S + (data_directory / DATABASE_PATH).stat().st_size / _MIN_BYTES_PER_S
    return _BASE_TIMEOUT_S


@contextlib.asynccontextmanager
async def replay_log(data_directory: Path, log: LogSummary, includes_tail: bool) -> AsyncIterator[Path]:
    """Yield a copy of `data_directory` whose database has applied `log`, or raise CorruptRecordError.

    `includes_tail` selects the entries after the recorded commit index. They may have been acknowledged, or
    replaced by a later leader.
    """
    digest = await asyncio.to_thread(compute_digest, data_directory)  # A rewritten page hides its damage.
    if digest and digest.applied_index > log.position.entry_index:
        raise TruncatedLogError(
            f"the etcd database in {data_directory} has applied entry {digest.applied_index}, "
            f"but its log ends at entry {log.position.entry_index}"
        )
    path = data_directory.with_name(REPLAY_PREFIX + secrets.token_hex(4))
    entry_index = log.position.entry_index if includes_tail else log.commit_index
    try:
        try:
            await asyncio.to_thread(_copy_directory, data_directory, path, log, includes_tail)
            program = await asyncio.to_thread(find_etcd)
            async with (
                start_etcd(program, _OPTIONS, path) as process,
                asyncio.timeout(compute_replay_timeout(path)),
            ):
                await _wait_until_applied(process, entry_index)
        except (ClusterUnavailableError, OSError) as error:
            raise ReplayError(f"cannot replay the etcd log in {data_directory}: {error!r}") from error
        yield path
    finally:
        await asyncio.to_thread(shutil.rmtree, path, ignore_errors=True)


def _copy_directory(source: Path, destination: Path, log: LogSummary, includes_tail: bool) -> None:
    destination.mkdir(mode=0o700)
    shutil.copytree(source / DATABASE_PATH.parent, destination / DATABASE_PATH.parent)
    last_file = destination / log.last_file.relative_to(source)
    last_file.parent.mkdir()
    for path in set(log.last_file.parent.glob("*.wal")) - {log.last_file}:  # etcd only reads these.
        last_file.with_name(path.name).symlink_to(path.absolute())
    with log.last_file.open("rb") as file:
        last_file.write_bytes(file.read(log.end_offset))
    if includes_tail:
        append_commit_record(dataclasses.replace(log, last_file=last_file))


async def _wait_until_applied(process: EtcdProcess, entry_index: int) -> None:
    # The socket's own path can exceed the 107 bytes of an address.
    connector = aiohttp.UnixConnector(f"/proc/{process.pid}/cwd/metrics:0")
    async with aiohttp.ClientSession(connector=connector) as session:
        while True:
            await process.wait_while_running(_POLL_INTERVAL_S)
            with contextlib.suppress(aiohttp.ClientError, OSError):
                async with session.get("http://localhost/metrics") as response:
                    match = _APPLIED_INDEX_PATTERN.search(await response.text())
                if match and float(match[1]) >= entry_index:
                    return
