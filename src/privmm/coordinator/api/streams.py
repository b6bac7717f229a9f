"""The routes of a batch's consumer. Only the leader can answer them, so the others forward to it."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import TypeVar
from urllib.parse import quote

import aiohttp
import msgspec
from yarl import URL

from privmm.chunks.streams import MAX_POLL_WAIT_S, StreamDirectory, StreamPoll, StreamReply
from privmm.coordinator.api.monitoring.data_audit import BatchStream, record_read
from privmm.coordinator.api.routing import Call, RouteTable
from privmm.coordinator.control.membership.registration import find_leader
from privmm.errors import ClusterUnavailableError
from privmm.metadata.transactions import Transaction
from privmm.protocol.counters import Counters

ReplyT = TypeVar("ReplyT")
_FORWARDING_TIMEOUT_S = MAX_POLL_WAIT_S + 3

routes = RouteTable()


async def _check_client_revocation(call: Call) -> None:
    """A forwarded request has the follower's certificate, so only the first coordinator knows the client."""
    if not call.is_from_coordinator:
        await call.api.catalog.confirm_mirror()
        call.compare_admission(Transaction(call.api.catalog))


async def _ask_leader(
    call: Call,
    answer: Callable[[StreamDirectory], Awaitable[ReplyT]],
    reply_type: type[ReplyT],
    method: str,
    path: str,
) -> ReplyT:
    context, catalog = call.api.context, call.api.catalog
    leader, epoch = find_leader(catalog)

    async def get_reply() -> ReplyT:
        if streams := context.get_streams():
            return await answer(streams)
        if leader is None or call.is_from_coordinator:
            raise ClusterUnavailableError("no coordinator leads at the moment")
        url = URL.build(scheme="https", host=leader.endpoint.host, port=leader.endpoint.port).with_path(
            path, encoded=True
        )
        try:
            async with context.chunks.session.request(
                method, url, data=await call.request.read()
            ) as response:
                response.raise_for_status()
                return msgspec.json.decode(await response.read(), type=reply_type)
        except (aiohttp.ClientError, OSError) as error:
            raise ClusterUnavailableError(f"the leader {leader.name} did not answer: {error}") from error

    reply = asyncio.create_task(get_reply())
    failover = asyncio.create_task(
        catalog.wait_until(lambda: find_leader(catalog)[1] != epoch, _FORWARDING_TIMEOUT_S)
    )
    try:
        if reply in (await asyncio.wait([reply, failover], return_when=asyncio.FIRST_COMPLETED))[0]:
            return reply.result()
    finally:
        reply.cancel()
        failover.cancel()
    if find_leader(catalog)[1] == epoch:
        raise ClusterUnavailableError("the leader does not answer")
    # After an error, the client could wait for the former leader before it asks here again.
    return await _ask_leader(call, answer, reply_type, method, path)


async def fetch_uncommitted_counters(call: Call, run_id: str) -> Counters:
    async def answer(streams: StreamDirectory) -> Counters:
        return streams.get_counters(run_id)

    return await _ask_leader(call, answer, Counters, "GET", f"/v1/runs/{quote(run_id, safe='')}/counters")


@routes.add("POST", "/v1/consumers/{consumer_id}", role="analyst")
async def poll_blocks(call: Call, consumer_id: str, body: StreamPoll) -> StreamReply:
    """Renew a consumer's lease, free the blocks that it has read, and list those that await it."""

    async def answer(streams: StreamDirectory) -> StreamReply:
        reply = await streams.poll(consumer_id, body)
        if reply.version == body.version:
            # A replaced leader that is cut off has no news either. Its reply would keep the consumer here.
            await call.api.catalog.confirm_mirror()
        return reply

    await _check_client_revocation(call)
    reply = await _ask_leader(call, answer, StreamReply, "POST", call.request.rel_url.raw_path)
    if any(reply.blocks.values()) and not call.is_from_coordinator:
        await record_read(call, BatchStream(consumer_id.rpartition("-")[0] or consumer_id))
    return reply


@routes.add("GET", "/v1/runs/{run_id}/counters", role="analyst")
async def get_uncommitted_counters(call: Call, run_id: str) -> Counters:
    """Report the traffic of a running job that the metadata store does not hold yet."""
    await _check_client_revocation(call)
    return await fetch_uncommitted_counters(call, run_id)
