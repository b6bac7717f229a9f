"""Asks each coordinator which chunk files are on its disk."""

import asyncio
import contextlib
from collections.abc import Sequence

import aiohttp
import msgspec
from yarl import URL

from privmm.chunks.copies import COPIES_PATH, CopyQuery
from privmm.client.transport import Transport
from privmm.metadata.records import CoordinatorRecord

_QUERY_CHUNK_COUNT = 1024
_VERIFIED_CHUNK_COUNT = 16
_QUERY_TIMEOUT = aiohttp.ClientTimeout(total=10)


async def list_copies(
    transport: Transport, chunk_ids: Sequence[str], *, verifies_checksums: bool = False
) -> dict[str, set[str] | None]:
    """Return which of `chunk_ids` each registered coordinator has, or None for one that does not answer."""
    step = _VERIFIED_CHUNK_COUNT if verifies_checksums else _QUERY_CHUNK_COUNT

    async def query_coordinator(record: CoordinatorRecord) -> set[str] | None:
        url = URL.build(
            scheme="https", host=record.endpoint.host, port=record.endpoint.port, path=COPIES_PATH
        )
        found_ids, verify_on = set[str](), record.name if verifies_checksums else ""
        with contextlib.suppress(aiohttp.ClientError, OSError):
            for start in range(0, len(chunk_ids), step):
                body = msgspec.json.encode(
                    CopyQuery(tuple(chunk_ids[start : start + step]), verify_on=verify_on)
                )
                async with transport.session.post(url, data=body, timeout=_QUERY_TIMEOUT) as response:
                    response.raise_for_status()
                    found_ids.update(msgspec.json.decode(await response.read(), type=dict[str, int]))
            return found_ids
        return None

    await transport.refresh_coordinators()
    records = {name: peer.record for name, peer in transport.chunks.router.peers.items()}
    return dict(zip(records, await asyncio.gather(*map(query_coordinator, records.values())), strict=True))
