"""Single requests to one etcd member, through its JSON gateway over mutual TLS."""

import asyncio
import contextlib
import ssl
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

import aiohttp
import msgspec
from cryptography import x509
from yarl import URL

from privmm.errors import ClusterUnavailableError
from privmm.protocol.identity import create_client_context
from privmm.runtime import start_tasks

REQUEST_TIMEOUT_S = 2.0

ALL_KEYS = {"key": b"\0", "range_end": b"\0"}

# gRPC status codes that no retry changes: InvalidArgument, NotFound, ResourceExhausted and OutOfRange.
NOT_FOUND_CODE = 5
RESOURCE_EXHAUSTED_CODE = 8
OUT_OF_RANGE_CODE = 11
_PERMANENT_CODES = {3, NOT_FOUND_CODE, RESOURCE_EXHAUSTED_CODE, OUT_OF_RANGE_CODE}
_OVERLOAD_MESSAGE = "too many requests"
"""It also has RESOURCE_EXHAUSTED_CODE, but ends once the member has applied its backlog."""
_OPTIONS_BY_MESSAGE = {
    "too many operations": "--max-txn-ops=256",
    "request is too large": "--max-request-bytes=8388608",
    "message larger than max": "--max-request-bytes=8388608",
}

ReplyT = TypeVar("ReplyT")


class EtcdError(ClusterUnavailableError):
    """A failed request. Unless `is_permanent`, a write may have been applied, or may still be."""

    def __init__(self, message: str, code: int = 0) -> None:
        super().__init__(message)
        self.code = code
        self.is_permanent = code in _PERMANENT_CODES and _OVERLOAD_MESSAGE not in message


# The gateway omits default values, and encodes 64-bit integers as strings and bytes as base64.
class Header(msgspec.Struct, frozen=True):
    member_id: str = ""
    revision: int = 0
    raft_term: int = 0


class Reply(msgspec.Struct, frozen=True):
    header: Header = Header()


class KeyValue(msgspec.Struct, frozen=True):
    key: bytes
    value: bytes = b""
    mod_revision: int = 0
    version: int = 0
    """The number of writes since the key was created."""


class RangeReply(Reply, frozen=True):
    kvs: list[KeyValue] = []
    more: bool = False
    count: int = 0


class _OperationReply(msgspec.Struct, frozen=True):
    response_range: RangeReply = RangeReply()


class TransactionReply(Reply, frozen=True):
    succeeded: bool = False
    responses: list[_OperationReply] = []

    @property
    def ranges(self) -> list[RangeReply]:
        return [item.response_range for item in self.responses]


class Lease(Reply, frozen=True, rename={"id": "ID", "ttl_s": "TTL"}):
    id: int = 0
    ttl_s: int = 0


class KeepAliveReply(msgspec.Struct, frozen=True):
    result: Lease

    @property
    def header(self) -> Header:
        return self.result.header


class Member(msgspec.Struct, frozen=True):
    id: str = msgspec.field(name="ID")
    name: str = ""
    """Empty, like `client_urls`, until the member has started."""
    peer_urls: list[str] = msgspec.field(name="peerURLs", default=[])
    client_urls: list[str] = msgspec.field(name="clientURLs", default=[])
    is_learner: bool = msgspec.field(name="isLearner", default=False)


class MembersReply(Reply, frozen=True):
    members: list[Member] = []
    member: Member | None = None


class StatusReply(Reply, frozen=True):
    leader: str = ""
    version: str = ""
    errors: list[str] = []
    """They include the alarms of all members."""
    size_bytes: int = msgspec.field(name="dbSize", default=0)


class _ErrorReply(msgspec.Struct):
    message: str = ""
    code: int = 0


class Quorum(NamedTuple):
    url: str
    """A member that answered a linearizable read."""
    reply: RangeReply


def format_url(host: str, port: int) -> str:
    return f"https://[{host}]:{port}" if ":" in host else f"https://{host}:{port}"


def create_prefix_range(prefix: bytes) -> dict[str, Any]:
    return {"key": prefix, "range_end": prefix + b"\xff"}


def create_comparison(key: bytes, revision: int, relation: str = "EQUAL") -> dict[str, Any]:
    return {"key": key, "target": "MOD", "result": relation, "mod_revision": revision}


def decode_key(key: bytes) -> str:
    return key.decode(errors="replace")


def decode_reply(data: bytes, reply_type: type[ReplyT]) -> ReplyT:
    try:
        return msgspec.json.decode(data, type=reply_type, strict=False)
    except msgspec.DecodeError as error:
        raise EtcdError(f"unexpected reply from etcd: {error}") from error


@contextlib.contextmanager
def translate_errors(url: str) -> Iterator[None]:
    try:
        yield
    except TimeoutError as error:
        raise EtcdError(f"{url}: no answer") from error
    except (aiohttp.ClientError, OSError) as error:
        raise EtcdError(f"{url}: {getattr(error, 'os_error', error)}") from error


@contextlib.contextmanager
def ignore_missing_revision() -> Iterator[None]:
    """Suppress the error of a read at a revision that is compacted, or not reached."""
    try:
        yield
    except EtcdError as error:
        if error.code != OUT_OF_RANGE_CODE:
            raise


class EtcdGateway:
    def __init__(self, credential_directory: Path) -> None:
        context = self._context = create_client_context(credential_directory)
        context.minimum_version = ssl.TLSVersion.TLSv1_2  # The highest version of etcd 3.4.23.
        context.check_hostname = True  # The CA of an external etcd may also sign other servers.
        # Callers bound their own concurrency. A pool limit would queue probes behind stalled requests.
        connector = aiohttp.TCPConnector(ssl=context, limit=0)
        self._session = aiohttp.ClientSession(connector=connector, timeout=aiohttp.ClientTimeout())

    async def close(self) -> None:
        await self._session.close()

    async def open_response(self, url: str, path: str, body: object) -> aiohttp.ClientResponse:
        """Return a successful response, which the caller releases."""
        with translate_errors(url):
            response = await self._session.post(f"{url}/v3/{path}", data=msgspec.json.encode(body))
            if response.status == 200:
                return response
            async with response:
                data = await response.read()
        error = _ErrorReply(f"HTTP status {response.status}: {data[:200].decode(errors='replace').strip()}")
        with contextlib.suppress(EtcdError):
            error = decode_reply(data, _ErrorReply)
        options = [option for fragment, option in _OPTIONS_BY_MESSAGE.items() if fragment in error.message]
        advice = f": every etcd member needs {options[0]}" if options else ""
        raise EtcdError(f"{url}: {error.message}{advice}", error.code)

    async def post(
        self,
        url: str,
        path: str,
        body: object,
        reply_type: type[ReplyT],
        timeout_s: float | None = REQUEST_TIMEOUT_S,
    ) -> ReplyT:
        with translate_errors(url):
            async with asyncio.timeout(timeout_s), await self.open_response(url, path, body) as response:
                return decode_reply(await response.read(), reply_type)

    async def read_range(self, url: str, timeout_s: float, request: Mapping[str, Any]) -> RangeReply:
        return await self.post(url, "kv/range", request, RangeReply, timeout_s)

    async def fetch_page(self, url: str, path: str) -> bytes:
        """Return a page outside the gateway, such as `metrics`, whatever its status."""
        with translate_errors(url):
            request = self._session.get(f"{url.rstrip('/')}/{path}", allow_redirects=False)
            async with asyncio.timeout(REQUEST_TIMEOUT_S), request as response:
                return await response.read()

    async def fetch_certificate(self, url: str) -> x509.Certificate:
        with translate_errors(url):
            async with asyncio.timeout(REQUEST_TIMEOUT_S):
                _, writer = await asyncio.open_connection(URL(url).host, URL(url).port, ssl=self._context)
        with contextlib.closing(writer):
            return x509.load_der_x509_certificate(writer.get_extra_info("ssl_object").getpeercert(True))

    async def list_members(self, url: str) -> list[Member]:
        """Return the membership that this member has applied. It answers without a quorum too."""
        return (await self.post(url, "cluster/member/list", {}, MembersReply)).members

    async def find_quorum(self, urls: Iterable[str], read: dict[str, Any], timeout_s: float) -> Quorum | None:
        """Send the linearizable `read` to all `urls`, and return the first answer."""

        async def read_range(url: str) -> Quorum:
            return Quorum(url, await self.post(url, "kv/range", read, RangeReply, timeout_s))

        async with start_tasks(*map(read_range, urls)) as tasks:
            for task in asyncio.as_completed(tasks):
                with contextlib.suppress(EtcdError):
                    return await task
        return None
