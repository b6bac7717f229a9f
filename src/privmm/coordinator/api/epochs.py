"""The routes through which a coordinator whose writes do not complete loses its registration."""

import msgspec

from privmm.coordinator.api.routing import Call, RouteTable
from privmm.coordinator.control.membership.registration import find_leader
from privmm.coordinator.control.membership.resignation import EPOCH_PATH

routes = RouteTable()


class EpochQuery(msgspec.Struct, frozen=True):
    epoch: int


@routes.add("GET", EPOCH_PATH)
async def get_epoch(call: Call) -> int:
    """Return the leader's epoch, after a full-size write and a linearizable read."""
    await call.api.catalog.store.probe_write()
    await call.api.catalog.synchronize()
    return find_leader(call.api.catalog)[1]


@routes.add("DELETE", EPOCH_PATH, role="coordinator")
async def end_epoch(call: Call, query: EpochQuery) -> int:
    """End the registration with this revision unless it has ended, and return the current epoch."""
    await call.api.context.membership.end_epoch(query.epoch)
    return find_leader(call.api.catalog)[1]
