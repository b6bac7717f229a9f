"""Authorization of HTTP requests by the role in the peer's certificate, for as long as they run."""

import asyncio
import re
from collections.abc import Callable
from typing import Literal

from aiohttp import web
from aiohttp.typedefs import Handler

from privmm.errors import PrivmmError
from privmm.protocol.identity import ClientRole, Identity, Role, get_peer_identity

DATA_PATH_PATTERN = re.compile(r"/v1/(matrices|uploads|jobs|wait|batches|products|consumers)(/|$)")
"""The routes of the analyst role."""
IDENTITY_KEY = web.RequestKey("identity", Identity)
RECHECK_INTERVAL_S = 0.25

RequiredRole = Role | ClientRole | Literal["analyst or provisioner"]
_INCLUDED_ROLES = {
    "analyst": ("monitor", "analyst or provisioner"),
    "provisioner": ("analyst or provisioner",),
    "operator": ("analyst", "provisioner"),
    "coordinator": ("operator",),
}
"""A role opens the routes that name it, and those of the roles that it includes."""


def has_role(identity: Identity, required_role: RequiredRole) -> bool:
    return _includes_role(identity.client_role or identity.role, required_role)


def _includes_role(role: str, other_role: str) -> bool:
    return role == other_role or any(
        _includes_role(item, other_role) for item in _INCLUDED_ROLES.get(role, ())
    )


class AccessGuard:
    """`authorize_request` is a middleware that stores the peer's Identity in request[IDENTITY_KEY].

    `is_revoked` gets each of `Identity.serials`. A request in flight ends within RECHECK_INTERVAL_S of its
    revocation, or at once if the owner then calls `end_revoked_requests`.
    """

    def __init__(
        self, get_required_role: Callable[[web.Request], RequiredRole], is_revoked: Callable[[str], bool]
    ) -> None:
        self._get_required_role = get_required_role
        self._is_revoked = is_revoked
        self._serials: dict[asyncio.Timeout, tuple[str, ...]] = {}
        """Of the requests in flight, by the timeout that cancels each."""
        self._recheck_timer: asyncio.TimerHandle | None = None

    @web.middleware
    async def authorize_request(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        try:
            identity = get_peer_identity(request.transport)
        except PrivmmError as error:
            return _refuse_request(str(error))
        response = await self._run_request(request, handler, identity)
        if not identity.is_trusted:  # Each request then needs a handshake, and those are limited.
            response.force_close()
        return response

    async def _run_request(
        self, request: web.Request, handler: Handler, identity: Identity
    ) -> web.StreamResponse:
        if not has_role(identity, required_role := self._get_required_role(request)):
            return _refuse_request(
                f"this request needs the {required_role} role, and {identity.name} has the "
                f"{identity.client_role or identity.role} role"
            )
        if not any(map(self._is_revoked, identity.serials)):
            request[IDENTITY_KEY] = identity
            if (response := await self._run_until_revoked(request, handler, identity.serials)) is not None:
                return response
        if request.writer.output_size and request.transport is not None:
            request.transport.abort()  # The status is sent, so only a truncated body can report the refusal.
        return _refuse_request(
            f"certificate {identity.serial} is revoked; ask an operator for a new credential"
        )

    def end_revoked_requests(self) -> None:
        for timeout, serials in self._serials.items():
            if timeout.when() is None and any(map(self._is_revoked, serials)):
                timeout.reschedule(0)

    async def _run_until_revoked(
        self, request: web.Request, handler: Handler, serials: tuple[str, ...]
    ) -> web.StreamResponse | None:
        try:
            async with asyncio.timeout(None) as timeout:
                self._serials[timeout] = serials
                self._schedule_recheck()
                try:
                    response = await handler(request)
                finally:
                    del self._serials[timeout]
        except TimeoutError:
            if not timeout.expired():
                raise
            return None
        return None if any(map(self._is_revoked, serials)) else response

    def _schedule_recheck(self) -> None:
        if self._serials and self._recheck_timer is None:
            self._recheck_timer = asyncio.get_running_loop().call_later(RECHECK_INTERVAL_S, self._recheck)

    def _recheck(self) -> None:
        self._recheck_timer = None
        self.end_revoked_requests()
        self._schedule_recheck()


def _refuse_request(message: str) -> web.Response:
    return web.json_response({"error": message}, status=403)
