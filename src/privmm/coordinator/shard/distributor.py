"""Runs a DistributorState's steps on a shard's event loop, chunks and kernels."""

import asyncio
import contextlib
import functools
import logging
import random
import threading
import time
from collections.abc import Callable
from pathlib import Path

from privmm.chunks.concurrency import run_computation
from privmm.coding.dealing import compute_tile_macs, deal_tile
from privmm.coding.masks import KeyStream, Purpose, draw_keys, fill_uniform
from privmm.coding.sharing import Source
from privmm.coding.verification import Projector
from privmm.coordinator.entropy_device import open_device
from privmm.coordinator.sessions import SessionTable, WorkerSession
from privmm.coordinator.shard import transfer as steps
from privmm.coordinator.shard.distributor_state import DistributorState
from privmm.coordinator.shard.operands import OperandStore, SharingRetiredError
from privmm.coordinator.shard.peer_directory import PeerDirectory
from privmm.coordinator.shard.peer_roles import ShardRole
from privmm.coordinator.shard.segments import Segment, SegmentStore
from privmm.coordinator.shard.transfer import Step, Transfer
from privmm.errors import ClusterUnavailableError, PrivmmError
from privmm.field.primes import Bytes, Residues
from privmm.protocol.commands import Message, SendSegment
from privmm.protocol.counters import Counters
from privmm.protocol.dealing_messages import DealingDone, DealingFailed, DealingReport
from privmm.protocol.specs import Run

_REPORT_REFUND_S = 1e-4
_logger = logging.getLogger(__name__)


def _compute_dealing(
    step: steps.DealTile, coefficients: Residues, read_random: Callable[[int], Bytes]
) -> tuple[list[memoryview], list[bytes]]:
    flat = coefficients.reshape(*coefficients.shape[:2], -1)
    macs = compute_tile_macs(step.slicing, step.position, flat, step.recipient_points, step.mac_keys)
    inputs = deal_tile(step.slicing, flat, step.dealer_points, functools.partial(fill_uniform, read_random))
    return [row.data for row in inputs], macs


class _StepRunner:
    """Holds one transfer's plaintext and coefficients, which the DistributorState never sees."""

    segment: Segment
    _source: Source
    _projector: Projector
    _coefficients: Residues | None

    def __init__(self, command: SendSegment, operands: OperandStore, segments: SegmentStore) -> None:
        self._command, self._operands, self._segments = command, operands, segments
        self.queue = asyncio.Queue[Step | None]()
        """None ends the transfer."""
        self.source_stack = contextlib.AsyncExitStack()

    async def run_step(self, step: Step) -> object:
        match step:
            case steps.LoadSegment():
                self.segment = await self._segments.get_segment(self._command.segment)
                return self.segment.sharing, self.segment.operand.gate
            case steps.OpenSource(is_resumed):
                context = self._segments.open_source(self.segment, self._command.size_class, is_resumed)
                self._source = await self.source_stack.enter_async_context(context)
                self._projector, self._coefficients = self._segments.get_projector(self.segment), None
            case steps.CloseSource():
                del self._source, self._projector, self._coefficients
                await self.source_stack.aclose()
            case steps.RecordHolders(holder_ids):
                await self._operands.add_holders(self.segment.operand, holder_ids)
            case steps.BuildTile(tile_index):
                residue_count = self.segment.coefficient_residue_count // len(self.segment.tiles)
                self._coefficients = await run_computation(residue_count, self._build_tile, tile_index)
            case steps.EncodeTile(points) if (coefficients := self._coefficients) is not None:
                encode_tile = self.segment.sharing.encode_tile
                tiles = await run_computation(coefficients.size, encode_tile, coefficients, points)
                return [tile.data for tile in tiles]
            case steps.DealTile() if (coefficients := self._coefficients) is not None:
                return await self._deal_tile(step, coefficients)
        return None

    async def _deal_tile(self, step: steps.DealTile, coefficients: Residues) -> object:
        """A sharing with stored masks gets z from the entropy device too, or is not dealt."""
        operand = self.segment.operand
        if not operand.sharing_set.chunks:
            read_random = KeyStream(draw_keys(1), Purpose.MASK).read
            return await run_computation(coefficients.size, _compute_dealing, step, coefficients, read_random)
        try:
            if operand.entropy_device:
                device = open_device(Path(operand.entropy_device))
                read_random = functools.partial(device.read_uniform, is_cancelled=threading.Event())
                return await asyncio.to_thread(_compute_dealing, step, coefficients, read_random)
        except (OSError, PrivmmError) as error:
            _logger.warning("dealing_skipped", extra={"error": str(error)})
        return None

    def _build_tile(self, tile_index: int) -> Residues:
        coefficients = self.segment.sharing.build_coefficients(self._source, tile_index)
        self._projector.add_tile(tile_index, coefficients)
        if self._projector.has_all_tiles:  # Before the last tile leaves, so that no piece waits for it.
            self._projector.finish(self._source)
        return coefficients


class Distributor(ShardRole):
    message_types = (DealingDone, DealingFailed)

    def __init__(
        self,
        sessions: SessionTable,
        directory: PeerDirectory,
        operands: OperandStore,
        segments: SegmentStore,
        memory_bytes: int,
        totals: Counters,
        send_event: Callable[[Message], None],
        report_failure: Callable[[Run, Exception], None],
    ) -> None:
        self._sessions, self._operands, self._segments = sessions, operands, segments
        self._send_event, self._report_failure = send_event, report_failure
        self.state = DistributorState(self, sessions.active, directory, memory_bytes, totals, random.Random())
        self._runners: dict[Transfer, _StepRunner] = {}
        self._tasks: set[asyncio.Task[None]] = set()

    def receive_message(self, session: WorkerSession, message: Message, payload: memoryview | None) -> None:
        if isinstance(message, DealingReport) and self.state.dealing_state.receive_report(session, message):
            session.add_cost(-_REPORT_REFUND_S)

    # The DistributorState's actions.

    def get_time(self) -> float:
        return time.monotonic()

    def get_wall_time(self) -> float:
        return time.time()

    def call_later(self, delay_s: float, callback: Callable[[], None]) -> None:
        asyncio.get_running_loop().call_later(delay_s, callback)

    def send_event(self, message: Message) -> None:
        self._send_event(message)

    def start_step(self, transfer: Transfer, step: Step) -> None:
        if not (runner := self._runners.get(transfer)):
            runner = self._runners[transfer] = _StepRunner(transfer.command, self._operands, self._segments)
            self._tasks.add(task := asyncio.create_task(self._run_steps(transfer, runner)))
            task.add_done_callback(self._tasks.discard)
        runner.queue.put_nowait(step)

    def end_transfer(self, transfer: Transfer) -> None:
        self._runners.pop(transfer).queue.put_nowait(None)

    def count_excluded_workers(self) -> int:
        table = self._sessions
        return sum(bool(item.sessions) and table.is_excluded(name) for name, item in table.accounts.items())

    def has_source_waiters(self, transfer: Transfer) -> bool:
        return self._segments.get_source_budget(self._runners[transfer].segment).has_waiters

    async def _run_steps(self, transfer: Transfer, runner: _StepRunner) -> None:
        async with runner.source_stack:
            while (step := await runner.queue.get()) is not None:
                await self._run_step(transfer, runner, step)

    async def _run_step(self, transfer: Transfer, runner: _StepRunner, step: Step) -> None:
        try:
            result = await runner.run_step(step)
        except SharingRetiredError:
            self.state.fail_step(transfer, is_set_retired=True)
        except Exception as error:
            # A cancelled transfer still waits for its chunks. Another shard may have taken it over.
            if transfer.awaited_tiles or not isinstance(error, ClusterUnavailableError):
                self._report_failure(transfer.command.run, error)
            self.state.fail_step(transfer, is_set_retired=False)
        else:
            self.state.finish_step(transfer, result)
