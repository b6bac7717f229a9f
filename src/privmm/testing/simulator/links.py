"""Simulated network links, which carry bytes in the order of their requests."""

import functools
import math
from collections import defaultdict, deque
from collections.abc import Callable
from dataclasses import dataclass

from privmm.planning.cost_model import LinkRates
from privmm.testing.simulator.clock import Clock, Resource

UNLIMITED_RATES = LinkRates(math.inf, math.inf, math.inf)
_SLICE_BYTES = 4 << 20
"""A transfer between two machines has this much in the network at a time. Tiles follow the SendWindow."""
_READ_AHEAD_RANGE_COUNT = 32
_CLIENT_CPU_S_PER_BYTE = 1.5e-9
LINK_CPU_S_PER_BYTE = 4.7e-9
"""Of a tunnel on a machine's own cores, in either direction. See journal/third-night.md."""


class Link:
    """A machine's link and its cores. Each direction has a limit, and so has their sum."""

    def __init__(
        self, clock: Clock, rates: LinkRates = UNLIMITED_RATES, core_count: float = math.inf
    ) -> None:
        self._clock, self.rates, self._core_count = clock, rates, core_count
        self.cores = Resource(clock)
        self.core_speed = 1.0
        self.route_bytes_per_second = math.inf
        """Of all transfers from this machine to any one other."""
        self._routes = defaultdict[Link | None, Resource](lambda: Resource(clock))
        self.inbound, self.outbound, self.total = Resource(clock), Resource(clock), Resource(clock)

    def reserve_cpu_time(self, cpu_s: float) -> float:
        """Queue work on the machine's cores, and return when it ends."""
        return self.cores.reserve_time(cpu_s / self._core_count / self.core_speed)

    def receive_bytes(self, size_bytes: float) -> float:
        """Queue inbound bytes, and return when the last arrives."""
        return max(self._carry_bytes(size_bytes), self.inbound.reserve_time(size_bytes / self.rates.inbound))

    def send_bytes(self, size_bytes: float) -> float:
        """Queue outbound bytes, and return when the last leaves."""
        return max(
            self._carry_bytes(size_bytes), self.outbound.reserve_time(size_bytes / self.rates.outbound)
        )

    def start_transfer(
        self, size_bytes: float, receiver: "Link | None", on_done: Callable[[], object] = lambda: None
    ) -> None:
        """Send in slices, between which other transfers get their turn. `receiver` None is not modelled."""
        is_unlimited = self.rates == UNLIMITED_RATES and (not receiver or receiver.rates == UNLIMITED_RATES)
        if size_bytes <= 0 or is_unlimited:
            on_done()
            return
        slice_bytes = min(size_bytes, _SLICE_BYTES)
        done_at = max(self.send_bytes(slice_bytes), receiver.receive_bytes(slice_bytes) if receiver else 0)
        done_at = max(done_at, self._routes[receiver].reserve_time(slice_bytes / self.route_bytes_per_second))
        self._clock.call_at(done_at, self.start_transfer, size_bytes - slice_bytes, receiver, on_done)

    def _carry_bytes(self, size_bytes: float) -> float:
        processed_at = self.reserve_cpu_time(size_bytes * LINK_CPU_S_PER_BYTE)
        return max(processed_at, self.total.reserve_time(size_bytes / self.rates.total))


class ShardProcessor(Resource):
    """One process, which shares its machine's cores with the other shards and with the link."""

    def __init__(self, clock: Clock, link: Link, slowdown: float) -> None:
        super().__init__(clock)
        self._link, self._slowdown = link, slowdown

    def reserve_time(self, duration_s: float) -> float:
        cpu_s = self._slowdown * duration_s
        process_free_at = super().reserve_time(cpu_s / self._link.core_speed)
        self.free_at = max(process_free_at, self._link.reserve_cpu_time(cpu_s))
        return self.free_at


@dataclass
class _Range:
    sender: Link
    size_bytes: float
    remote_bytes: float
    is_read: bool = False
    on_consumed: Callable[[], None] | None = None


class SimulatedClient:
    """A client machine. It reads each product in row order, with `read_ahead_bytes` for all remote reads."""

    def __init__(
        self, clock: Clock, link: Link, read_ahead_bytes: int = 576 << 20, poll_period_s: float = 0.0
    ) -> None:
        """`link` may be a coordinator's. `poll_period_s` delays the news of a block, and its release."""
        self._clock, self.link, self._poll_period_s = clock, link, poll_period_s
        self._room_bytes: float = read_ahead_bytes
        self._max_range_bytes = read_ahead_bytes / _READ_AHEAD_RANGE_COUNT
        self._streams: dict[object, tuple[deque[_Range], deque[_Range]]] = {}
        """By product: the ranges that are being read, and those that wait."""

    def read_block(self, product: object, sender: Link, size_bytes: int, on_done: Callable[[], None]) -> None:
        """Call it for the blocks of `product` in row order."""
        count = math.ceil(size_bytes / self._max_range_bytes)
        remote_bytes = size_bytes / count * (sender is not self.link)
        ranges = [_Range(sender, size_bytes / count, remote_bytes) for _ in range(count)]
        ranges[-1].on_consumed = on_done
        self._clock.call_at(self._clock.now + self._poll_period_s, self._add_ranges, product, ranges)

    def _add_ranges(self, product: object, ranges: list[_Range]) -> None:
        self._streams.setdefault(product, (deque(), deque()))[1].extend(ranges)
        self._advance_stream(product)

    def _advance_stream(self, product: object) -> None:
        reading, waiting = self._streams[product]
        while reading and reading[0].is_read:
            self._room_bytes += (item := reading.popleft()).remote_bytes
            if item.on_consumed:
                self._clock.call_at(self._clock.now + self._poll_period_s, item.on_consumed)
        while waiting and (self._room_bytes > 0 or not reading):
            reading.append(item := waiting.popleft())
            self._room_bytes -= item.remote_bytes
            on_arrival = functools.partial(self._process_range, product, item)
            item.sender.start_transfer(item.remote_bytes, self.link, on_arrival)
        if not reading:
            del self._streams[product]

    def _process_range(self, product: object, item: _Range) -> None:
        processed_at = self.link.reserve_cpu_time(item.size_bytes * _CLIENT_CPU_S_PER_BYTE)
        self._clock.call_at(processed_at, self._finish_range, product, item)

    def _finish_range(self, product: object, item: _Range) -> None:
        item.is_read = True
        self._advance_stream(product)
