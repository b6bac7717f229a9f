"""The life of one result block: collect its cells, decode and check them, and store or hold the sum."""

import asyncio
import logging
from collections.abc import Callable
from dataclasses import dataclass, field

from aiohttp import web
from msgspec.structs import replace

from privmm.chunks.concurrency import map_concurrently, run_computation
from privmm.chunks.format import Frame
from privmm.chunks.parts import extract_part
from privmm.chunks.replication import FRAME_COUNT, ChunkReplicator
from privmm.chunks.routing import ChunkNotFoundError
from privmm.chunks.server import respond_with_frame
from privmm.chunks.shared_frames import share_frame
from privmm.coordinator import messages
from privmm.coordinator.shard.cell import CellPieces
from privmm.coordinator.shard.failures import ProductRangeError, retry_while_unavailable
from privmm.coordinator.shard.operands import SharingRetiredError
from privmm.coordinator.shard.piece_receiver import PieceReceiver
from privmm.coordinator.shard.products import BlockProduct, build_range_error
from privmm.coordinator.shard.segments import Segment, SegmentStore
from privmm.coordinator.shard.verifiers import VerifierBuilder
from privmm.errors import PrivmmError
from privmm.metadata.records import Chunk
from privmm.protocol.commands import Message, OpenCell
from privmm.protocol.specs import Run, SegmentSpec, ShareSpec, get_piece_size
from privmm.scheduling import events

HELD_CHUNK_ROUTE = "/held/{chunk_id}"
_logger = logging.getLogger(__name__)
_MAX_REMEMBERED_RECHECK_COUNT = 64


@dataclass
class _Block:
    product: BlockProduct
    lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    tasks: set[asyncio.Task[None]] = field(default_factory=set)
    part_count: int = 0
    is_out_of_range: bool = False
    piece_recheck_task: asyncio.Task[bool] | None = None
    """Set if a part failed its check."""


def _retire_operands(sides: list[list[Segment]]) -> None:
    for side in sides:
        side[0].operand.gate.retire()


class BlockRunner:
    def __init__(
        self,
        piece_receiver: PieceReceiver,
        segments: SegmentStore,
        verifiers: VerifierBuilder,
        chunks: ChunkReplicator,
        data_address: str,
        send_event: Callable[[Message], None],
        report_failure: Callable[[Run, Exception], None],
    ) -> None:
        self._piece_receiver, self._segments, self._chunks = piece_receiver, segments, chunks
        self._send_event, self._report_failure = send_event, report_failure
        self._verifiers, self._data_address = verifiers, data_address
        self._blocks: dict[int, _Block] = {}
        self._placements: dict[int, list[list[SegmentSpec]]] = {}
        """By cell ID: the segments of both sides."""
        self._recheck_tasks: set[asyncio.Task[bool]] = set()
        self._recheck_tasks_by_plan: dict[str, asyncio.Task[bool]] = {}
        """Of plans with a declared bound. Either outcome ends the plan, so each needs only one."""
        self._held_frames: dict[str, Frame] = {}
        """By chunk ID: the only copies of the blocks that await their consumers."""

    def open_cell(self, command: OpenCell) -> None:
        block = self._blocks.setdefault(command.block_id, _Block(BlockProduct(command.run)))
        block.tasks.add(task := asyncio.create_task(self._run_cell(command, block)))
        task.add_done_callback(block.tasks.discard)
        self._placements[command.cell_id] = [command.a_segments, command.b_segments]
        task.add_done_callback(lambda _: self._placements.pop(command.cell_id))

    def place_segments(self, segments: list[SegmentSpec]) -> None:
        for sides in self._placements.values():
            sides[:] = [segments if side[0].sharing_id == segments[0].sharing_id else side for side in sides]

    def close_block(self, block_id: int) -> None:
        if block := self._blocks.pop(block_id, None):
            for task in block.tasks:
                task.cancel()
            for chunk, _ in block.product.frames:
                self._held_frames.pop(chunk.id, None)

    def close_blocks(self) -> None:
        for block_id in list(self._blocks):
            self.close_block(block_id)

    async def send_held_chunk(self, request: web.Request) -> web.StreamResponse:
        if (frame := self._held_frames.get(chunk_id := request.match_info["chunk_id"])) is None:
            raise ChunkNotFoundError("the shard no longer holds this block")
        frame = extract_part(frame, chunk_id, request.query) if request.query else frame
        response = share_frame(request, frame)
        return await respond_with_frame(request, frame) if response is None else response

    async def _run_cell(self, command: OpenCell, block: _Block) -> None:
        try:
            is_last = await self._add_part(command, block)
            self._send_event(events.CellClosed(command.cell_id))
            if not is_last:
                return
            if block.piece_recheck_task:
                await asyncio.wait([block.piece_recheck_task])
                if block.piece_recheck_task.exception() or not block.piece_recheck_task.result():
                    return  # It has failed the plan.
            if block.is_out_of_range or block.piece_recheck_task:
                event = messages.BlockFinished(command.block_id, [], str(build_range_error(command.run)))
            else:
                event = messages.BlockFinished(command.block_id, await self._keep_product(command.run, block))
            self._send_event(event)
        except SharingRetiredError:
            pass  # The leader plans the job again once it has deleted the set.
        except Exception as error:
            self._report_failure(command.run, error)

    async def _add_part(self, command: OpenCell, block: _Block) -> bool:
        """Return whether the cell completed its block."""
        specs = self._placements[command.cell_id]
        a, b = await asyncio.gather(*(self._segments.get_segment(side[0]) for side in specs))
        piece_size_bytes = get_piece_size(*(ShareSpec.from_geometry(side.sharing) for side in (a, b)))
        cell = CellPieces(
            command.run, command.size_class, a.sharing.code.recovery_threshold, piece_size_bytes
        )
        with self._piece_receiver.receive_pieces(command, cell, (a, b)):
            await cell.has_piece.wait()  # By now, encoding has done the projections.
            verifier = await self._verifiers.build_verifier(*specs)
            cell.set_verifier(verifier)
            await cell.is_complete.wait()
        direct_pieces = cell.list_direct_pieces()
        points = list(direct_pieces) if cell.blocks is None else None
        pieces = list(direct_pieces.values() if cell.blocks is None else cell.blocks)
        async with block.lock:
            try:
                if not await run_computation(
                    len(pieces) * piece_size_bytes,
                    block.product.add_part,
                    verifier,
                    points,
                    pieces,
                ):
                    segments = [
                        [Segment(spec, side.operand, side.sharing) for spec in side_specs]
                        for side, side_specs in zip((a, b), specs, strict=True)
                    ]
                    block.piece_recheck_task = self._start_piece_recheck(cell, segments)
            except ProductRangeError:
                block.is_out_of_range = True
            block.part_count += 1
            return block.part_count == a.sharing.partition.part_count

    def _start_piece_recheck(self, cell: CellPieces, sides: list[list[Segment]]) -> asyncio.Task[bool]:
        """Raise SharingRetiredError, unless a product beyond its declared bound may have failed the check."""
        if (task := self._recheck_tasks_by_plan.get(cell.run.plan_id)) is None:
            # No command may cancel this: the check vectors must be retired, whatever becomes of the job.
            self._recheck_tasks.add(task := asyncio.create_task(self._examine_failed_check(cell, sides)))
            task.add_done_callback(self._recheck_tasks.discard)
        if not cell.run.is_bound_declared:
            _retire_operands(sides)
            raise SharingRetiredError
        self._recheck_tasks_by_plan[cell.run.plan_id] = task
        if len(self._recheck_tasks_by_plan) > _MAX_REMEMBERED_RECHECK_COUNT:
            del self._recheck_tasks_by_plan[next(iter(self._recheck_tasks_by_plan))]
        return task

    async def _examine_failed_check(self, cell: CellPieces, sides: list[list[Segment]]) -> bool:
        """Check every piece again, at full strength and with new vectors, in order to name the forgers.

        Return True if there is none and the product has passed its declared bound. Otherwise fail the plan.
        """
        is_out_of_range = False
        try:
            verifier = await self._verifiers.build_full_verifier(*sides)
            forged = [
                cell.accepted[point]
                for point, data in cell.list_direct_pieces().items()
                if not verifier.check_packed_piece(point, data)
            ]
            for piece in forged:
                self._piece_receiver.reject_piece(
                    cell.run, piece.sender.name, 0, "fails the full-strength Freivalds' test"
                )
            has_forged_result = cell.blocks is not None and verifier.compute_block_errors(cell.blocks).any()
            is_out_of_range = cell.run.is_bound_declared and not forged and not has_forged_result
        except PrivmmError as error:  # Another cell's failure may have deleted the sharings and their masks.
            _logger.info(
                "piece_recheck_abandoned", extra={"run_id": cell.run.run_id, "error": type(error).__name__}
            )
        finally:
            if not is_out_of_range:
                _retire_operands(sides)
                self._report_failure(cell.run, PrivmmError("a decoded stripe failed the end-to-end check"))
        return is_out_of_range

    async def _keep_product(self, run: Run, block: _Block) -> list[Chunk]:
        async def store_frame(item: tuple[Chunk, Frame]) -> Chunk:
            holders = await retry_while_unavailable(lambda: self._chunks.write_frame(item[0].id, item[1]))
            return replace(item[0], holders=holders)

        if run.consumer_id is None:
            return await map_concurrently(store_frame, block.product.frames, FRAME_COUNT)
        self._held_frames |= {chunk.id: frame for chunk, frame in block.product.frames}
        return [replace(chunk, holders=(self._data_address,)) for chunk, _ in block.product.frames]
