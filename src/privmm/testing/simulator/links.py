"""Simulated network links, which carry bytes in the order of their requests."""

import math
from collections import deque
from collections.abc import Callable

from privmm.planning.cost_model import LinkRates
from privmm.testing.simulator.clock import Clock, Resource

UNLIMITED_RATES = LinkRates(math.inf, math.inf, math.inf)
_SLICE_BYTES = 4 << 20
"""A long transfer has this much in the network at a time, like a shard's send window."""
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
        self.inbound, self.outbound, self.total = Resource(clock), Resource(clock), Resource(clock)

    def reserve_cpu_time(self, cpu_s: float) -> float:
        """Queue work on the machine's cores, and return when it ends."""
        return self.cores.reserve_time(cpu_s / self._core_count / self.core_speed)

    def run_on_cores(self, cpu_s: float, on_done: Callable[[], object]) -> None:
        self._clock.call_at(self.reserve_cpu_time(cpu_s), on_done)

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


class SimulatedClient:
    """A client machine, which uploads inputs and reads the blocks of its products from the shards."""

    _CONCURRENT_READ_COUNT = 4

    def __init__(self, link: Link) -> None:
        """`link` may be a coordinator's, if the client runs on that machine."""
        self.link = link
        self._waiting_reads = deque[tuple[Link, int, Callable[[], None]]]()
        self._read_count = 0

    def read_block(self, sender: Link, size_bytes: int, on_done: Callable[[], None]) -> None:
        def finish_read() -> None:
            self._read_count -= 1
            on_done()
            if self._waiting_reads:
                self.read_block(*self._waiting_reads.popleft())

        def process_block() -> None:
            self.link.run_on_cores(size_bytes * _CLIENT_CPU_S_PER_BYTE, finish_read)

        if self._read_count == self._CONCURRENT_READ_COUNT:
            self._waiting_reads.append((sender, size_bytes, on_done))
        else:
            self._read_count += 1
            sender.start_transfer(0 if sender is self.link else size_bytes, self.link, process_block)
