"""The versions of etcd that are accepted. journal/etcd-rejoin.md gives the evidence for each range."""

import asyncio
import contextlib
import os
import re
import shutil
import subprocess
from collections.abc import Iterable
from pathlib import Path

from privmm.errors import PrivmmError
from privmm.metadata.etcd.gateway import EtcdError, EtcdGateway, StatusReply

Version = tuple[int, ...]

TESTED_RANGES = (((3, 4, 23), (3, 5)), ((3, 5, 16), (3, 6)))
"""From the first version up to the second. A recovery depends on the format of etcd's write-ahead log."""
DEFECTS = (
    ((0,), (3, 4, 17), "cannot send a reply over 4 MiB, which stops a restart"),
    ((3, 4), (3, 4, 21), "can lose writes when it is killed"),
    ((3, 5), (3, 5, 6), "can lose writes when it is killed"),
)
FIRST_INCOMPATIBLE_VERSION = (3, 7)
"""It lacks an option that a hosted member needs."""
OVERRIDE_VARIABLE = "PRIVMM_UNTESTED_ETCD_VERSION"
"""Admits one untested version. It is unset because a recovery edits etcd's log, whose format may differ: set
it once tests/metadata passes with that version. See journal/etcd-rejoin.md."""
_ADVICE = (
    "install etcd 3.4.23 or a later 3.4, or 3.5.16 or a later 3.5, with "
    "`sudo apt-get install etcd-server` or from https://etcd.io/docs/latest/install/"
)


def find_etcd() -> Path:
    """Return the `etcd` on PATH, if its version can host a member."""
    path = shutil.which("etcd")
    if path is None:
        raise PrivmmError(f"several coordinators need etcd, and no `etcd` is on PATH: {_ADVICE}")
    try:
        output = subprocess.run([path, "--version"], capture_output=True, text=True, check=True).stdout
    except (OSError, subprocess.CalledProcessError) as error:
        raise PrivmmError(f"cannot read the version of {path} ({error}): {_ADVICE}") from error
    version = _check_defects(path, output)
    text = ".".join(map(str, version))
    if version >= FIRST_INCOMPATIBLE_VERSION:
        raise PrivmmError(f"{path} is etcd {text}, which cannot host a member: {_ADVICE}")
    if (
        not any(first <= version < end for first, end in TESTED_RANGES)
        and os.getenv(OVERRIDE_VARIABLE) != text
    ):
        raise PrivmmError(
            f"{path} is etcd {text}, on which recovery is untested: {_ADVICE}. To keep this version, "
            f"run tests/metadata on it, and set {OVERRIDE_VARIABLE}={text}"
        )
    return Path(path)


async def check_external_versions(gateway: EtcdGateway, urls: Iterable[str]) -> None:
    """Refuse a defective version on any member that answers. Only etcd's public API is used there."""

    async def check_member(url: str) -> None:
        with contextlib.suppress(EtcdError):
            _check_defects(url, (await gateway.post(url, "maintenance/status", {}, StatusReply)).version)

    await asyncio.gather(*map(check_member, urls))


def _check_defects(source: str, output: str) -> Version:
    match = re.search(r"(\d+)\.(\d+)\.(\d+)", output.partition("\n")[0])
    if match is None:
        raise PrivmmError(f"{source} reports no etcd version: {_ADVICE}")
    version = tuple(map(int, match.groups()))
    for first, end, defect in DEFECTS:
        if first <= version < end:
            raise PrivmmError(f"{source} is etcd {match[0]}, which {defect}: {_ADVICE}")
    return version
