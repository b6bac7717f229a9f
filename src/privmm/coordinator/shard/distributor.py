"""Encodes and sends the shares that the scheduler orders. No other code gives a worker a tile.

Building a tile's coefficients costs as much as evaluating and sending it to about ten workers. So a transfer
cycles through its segment's tiles, and evaluates each for every recipient that has room on its link. A slow
or late recipient gets the tiles that it missed in the next cycle. If few lag, their tiles are buffered.
"""

import asyncio
import contextlib
import itertools
import math
import time
from collections.abc import Callable, Collection
from dataclasses import dataclass, field

from privmm.chunks.concurrency import SMALL_FRAME_BYTES, run_computation
from privmm.coding.geometry import get_set_id
from privmm.coding.parameters import divide_up
from privmm.coding.sharing import Source
from privmm.coding.verification import Projector
from privmm.coordinator.messages import TransferAborted
from privmm.coordinator.sessions import SessionTable, WorkerSession
from privmm.coordinator.shard.memory import MemoryBudget
from privmm.coordinator.shard.operands import OperandStore, SharingRetiredError
from privmm.coordinator.shard.segments import Segment, SegmentStore
from privmm.coordinator.shard.send_window import SendWindow
from privmm.errors import ClusterUnavailableError
from privmm.field.primes import Residues
from privmm.planning.cost_model import S_PER_COEFFICIENT
from privmm.planning.memory import BUFFER_MEMORY_FRACTION
from privmm.protocol.commands import CancelSegment, Message, SendSegment
from privmm.protocol.counters import Counters
from privmm.protocol.messages import Tile
from privmm.protocol.specs import Run, SegmentSpec, ShareSpec
from privmm.runtime import wait_for_event
from privmm.scheduling.tuning import MALICIOUS_FRACTION

_SENDER_COUNT = 2  # One encodes while the other sends.
_FULL_WAVE_FRACTION = 0.9
_MAX_WAIT_FACTOR = 10
"""A tile waits for a full wave for this many times the cost of its coefficients."""
_MAX_IDLE_SOURCE_S = 0.5
"""A transfer that has waited this long for links gives its plaintext's memory to another."""
_MAX_BUFFER_S = 0.05
"""Buffered tiles delay the grants and the urgent tiles behind them by at most this long."""
_MAX_ENCODED_BYTES = 24 << 20
_MIN_PACED_BYTES = 1 << 16  # A smaller tile leaves in one burst, whatever else the shard sends.


@dataclass(eq=False)
class _Transfer:
    command: SendSegment
    sequence: int
    awaited_tiles: dict[WorkerSession, int] = field(default_factory=dict)
    """Bit n is set if the recipient awaits the segment's tile n."""
    cursor: int = 0
    tile_size_bytes: int = 0
    wakeup: asyncio.Event = field(default_factory=asyncio.Event)
    task: asyncio.Task[None] | None = None

    def list_ready_sessions(self) -> list[WorkerSession]:
        return [session for session in self.awaited_tiles if session.is_writable]

    def take_tile(
        self, sessions: list[WorkerSession], laggards: list[WorkerSession]
    ) -> tuple[int, list[WorkerSession]]:
        """Return the cycle's next tile that one of `sessions` awaits, and all of both lists that await it."""
        mask = 0
        for session in sessions:
            mask |= self.awaited_tiles[session]
        mask = mask >> self.cursor << self.cursor or mask
        bit = mask & -mask
        recipients = [session for session in sessions + laggards if self.awaited_tiles[session] & bit]
        for session in recipients:
            self.awaited_tiles[session] ^= bit
            if not self.awaited_tiles[session]:
                del self.awaited_tiles[session]
        self.cursor = bit.bit_length()
        return self.command.segment.first_tile + self.cursor - 1, recipients


class Distributor:
    def __init__(
        self,
        sessions: SessionTable,
        operands: OperandStore,
        segments: SegmentStore,
        memory_bytes: int,
        totals: Counters,
        send_event: Callable[[Message], None],
        report_failure: Callable[[Run, Exception], None],
    ) -> None:
        self._sessions, self._operands, self._segments, self._totals = sessions, operands, segments, totals
        self._send_event, self._report_failure = send_event, report_failure
        self._transfers: dict[SegmentSpec, _Transfer] = {}
        self._sequence = itertools.count()
        self._senders = MemoryBudget(_SENDER_COUNT)
        self._window = SendWindow()
        self._stalled: set[WorkerSession] = set()
        """The few that a tile has waited for in vain, and that have completed no transfer since."""
        self._max_buffered_bytes = BUFFER_MEMORY_FRACTION * memory_bytes

    def send_segment(self, command: SendSegment) -> None:
        spec = command.segment
        self._window.set_rates(
            command.shard_bytes_per_second, command.link_bytes_per_second, self._sessions.active.values()
        )
        if spec not in self._transfers:
            transfer = self._transfers[spec] = _Transfer(command, next(self._sequence))
            transfer.task = asyncio.create_task(self._run_transfer(transfer))
        sessions = filter(None, map(self._sessions.active.get, command.worker_keys))
        self._transfers[spec].awaited_tiles |= dict.fromkeys(
            sessions, (1 << spec.stop_tile - spec.first_tile) - 1
        )
        self._transfers[spec].wakeup.set()

    def cancel_segment(self, command: CancelSegment) -> None:
        if transfer := self._transfers.get(command.segment):
            for session in filter(None, map(self._sessions.active.get, command.worker_keys)):
                transfer.awaited_tiles.pop(session, None)
            transfer.wakeup.set()

    def get_queued_bytes(self) -> int:
        """What awaits a slow or silent worker's link does not count."""
        return sum(
            transfer.tile_size_bytes * transfer.awaited_tiles[session].bit_count()
            for transfer in self._transfers.values()
            for session in transfer.list_ready_sessions()
        )

    def cancel_transfers(self) -> None:
        for transfer in self._transfers.values():
            transfer.awaited_tiles.clear()
        self.wake_transfers()

    def forget_sets(self, set_ids: Collection[str]) -> None:
        """The scheduler cancels no transfer to a worker that has claimed to hold the share."""
        deleted_ids = set(set_ids)
        for spec, transfer in self._transfers.items():
            if get_set_id(spec.sharing_id) in deleted_ids:
                transfer.awaited_tiles.clear()
                transfer.wakeup.set()

    def remove_session(self, session: WorkerSession) -> None:
        self._stalled.discard(session)
        for transfer in self._transfers.values():
            transfer.awaited_tiles.pop(session, None)
        self.wake_transfers()

    def wake_transfers(self) -> None:
        for transfer in self._transfers.values():
            transfer.wakeup.set()

    async def _run_transfer(self, transfer: _Transfer) -> None:
        command = transfer.command
        try:
            segment = await self._segments.get_segment(command.segment)
            transfer.tile_size_bytes = segment.sharing.packed_tile_size_bytes
            is_resumed = False
            while await self._wait_for_link(transfer, None):
                async with self._segments.open_source(segment, command.size_class, is_resumed) as source:
                    await self._send_tiles(transfer, segment, source)
                is_resumed = True
        except SharingRetiredError:
            pass  # The scheduler forgets the set once the leader has deleted it.
        except Exception as error:
            # A cancelled transfer still waits for its chunks. Another shard may have taken it over.
            if transfer.awaited_tiles or not isinstance(error, ClusterUnavailableError):
                self._report_failure(command.run, error)
            self._abort_sessions(transfer, list(transfer.awaited_tiles), is_refused=False)
        finally:
            del self._transfers[command.segment]

    async def _send_tiles(self, transfer: _Transfer, segment: Segment, source: Source) -> None:
        projector, idle_s = self._segments.get_projector(segment), 0.0
        work = segment.coefficient_residue_count // len(segment.tiles)
        # A small segment waits for no large one.
        is_small = segment.coefficient_residue_count <= SMALL_FRAME_BYTES or transfer.command.size_class == 0
        priority = transfer.command.size_class << 40 | transfer.sequence
        while transfer.awaited_tiles and not (
            idle_s > _MAX_IDLE_SOURCE_S and self._segments.get_source_budget(segment).has_waiters
        ):
            started_at = time.monotonic()
            await self._wait_for_link(transfer, _MAX_IDLE_SOURCE_S)
            await self._wait_for_wave(transfer, work * S_PER_COEFFICIENT)
            idle_s += time.monotonic() - started_at
            await self._record_holders(transfer, segment)
            async with contextlib.nullcontext() if is_small else self._senders.reserve(1, priority):
                holder_ids = segment.operand.holder_ids
                if sessions := [s for s in transfer.list_ready_sessions() if s.holder_id in holder_ids]:
                    tile_index, sessions = transfer.take_tile(
                        sessions, self._list_laggards(transfer, segment)
                    )
                    self._stalled.difference_update(s for s in sessions if s not in transfer.awaited_tiles)
                    coefficients = await run_computation(
                        work, _build_tile, segment, projector, source, tile_index
                    )
                    await self._send_tile(segment, tile_index, coefficients, sessions, is_small)

    def _list_laggards(self, transfer: _Transfer, segment: Segment) -> list[WorkerSession]:
        """Return the recipients without room, if their tiles take less memory than the coefficients."""
        max_bytes = min(
            transfer.command.link_bytes_per_second * _MAX_BUFFER_S, WorkerSession.max_write_buffer_bytes // 2
        )
        laggards = [
            session
            for session in transfer.awaited_tiles
            if not session.is_writable
            and session.transport.get_write_buffer_size() < max_bytes
            and session.holder_id in segment.operand.holder_ids
        ]
        size_bytes = len(laggards) * transfer.tile_size_bytes
        if not laggards or size_bytes >= segment.sharing.coefficients_size_bytes:
            return []
        size_bytes += sum(
            session.transport.get_write_buffer_size() for session in self._sessions.active.values()
        )
        return laggards if size_bytes < self._max_buffered_bytes else []

    async def _wait_for_link(self, transfer: _Transfer, timeout_s: float | None) -> bool:
        """Return whether a recipient has room for a tile."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                while transfer.awaited_tiles:
                    if any(session.is_writable for session in transfer.awaited_tiles):
                        return True
                    await wait_for_event(transfer.wakeup, None)
        return False

    async def _wait_for_wave(self, transfer: _Transfer, build_s: float) -> None:
        """A frozen tenth of the fleet may be over a tenth of the recipients, so it is awaited only once."""
        deadline = time.monotonic() + _MAX_WAIT_FACTOR * build_s
        max_count = math.ceil(MALICIOUS_FRACTION * len(self._sessions.active))
        while True:
            blocked = {session for session in transfer.awaited_tiles if not session.is_writable}
            awaited_count = len(transfer.awaited_tiles) - min(len(blocked & self._stalled), max_count)
            if len(transfer.awaited_tiles) - len(blocked) >= _FULL_WAVE_FRACTION * awaited_count:
                return
            if time.monotonic() >= deadline:
                if len(blocked) <= max_count:  # Otherwise the workers' links are the limit.
                    self._stalled |= blocked
                return
            await asyncio.sleep(max(build_s, 0.001))

    async def _record_holders(self, transfer: _Transfer, segment: Segment) -> None:
        """Record each recipient before its first tile, and drop those beyond the holder limit."""
        operand = segment.operand
        if new_ids := {session.holder_id for session in transfer.awaited_tiles} - operand.holder_ids:
            await self._operands.add_holders(operand, new_ids)
            refused_ids = new_ids - operand.holder_ids
            self._abort_sessions(
                transfer, [s for s in transfer.awaited_tiles if s.holder_id in refused_ids], is_refused=True
            )

    def _abort_sessions(self, transfer: _Transfer, sessions: list[WorkerSession], is_refused: bool) -> None:
        for session in sessions:
            del transfer.awaited_tiles[session]
        if sessions:
            self._send_event(
                TransferAborted(transfer.command.segment.sharing_id, [s.key for s in sessions], is_refused)
            )

    async def _send_tile(
        self,
        segment: Segment,
        tile_index: int,
        coefficients: Residues,
        sessions: list[WorkerSession],
        is_small: bool,
    ) -> None:
        sharing = segment.sharing
        spec = ShareSpec.from_geometry(sharing)
        # Each call reads all the coefficients from memory, so it serves as many points as fit.
        call_count = divide_up(len(sessions) * sharing.packed_tile_size_bytes, _MAX_ENCODED_BYTES)
        for group in filter(None, (sessions[index::call_count] for index in range(call_count))):
            points = [session.identity.point for session in group]
            tiles = await run_computation(coefficients.size, sharing.encode_tile, coefficients, points)
            for session, tile in zip(group, tiles, strict=True):
                if not is_small:
                    await self._window.wait_for_room()
                    self._window.add_transfer(session, tile.nbytes)
                segment.operand.check_is_live()
                if session.is_active:
                    is_rate_lower_bound = (
                        tile.nbytes >= _MIN_PACED_BYTES and not session.get_bytes_in_transit()
                    )
                    session.send_payload(Tile(spec, tile_index, is_rate_lower_bound), tile.data)
                    self._totals.sent_bytes += tile.nbytes


def _build_tile(segment: Segment, projector: Projector, source: Source, tile_index: int) -> Residues:
    coefficients = segment.sharing.build_coefficients(source, tile_index)
    projector.add_tile(tile_index, coefficients)
    if projector.has_all_tiles:  # Before the last tile leaves, so that no piece waits for the projection.
        projector.finish(source)
    return coefficients
