"""A shard's decisions about shares: which tile to encode, for whom, and when. No other code sends a tile.

It does no I/O. `shard.distributor` drives it with connections, and the simulator with modelled ones.

Building a tile's coefficients costs as much as evaluating and sending it to about ten workers. So a transfer
cycles through its segment's tiles, and evaluates each for every recipient that is writable. A slow or late
recipient gets the tiles that it missed in the next cycle. If few are backpressured, their tiles are buffered.
A dealt transfer has the same steps, but its payloads go to the dealers that the DealingState names.
"""

import functools
import heapq
import itertools
import math
import random
from collections import deque
from collections.abc import Callable, Collection, Iterable, Mapping
from typing import Any

from msgspec.structs import replace

from privmm.chunks.concurrency import SMALL_FRAME_BYTES
from privmm.coding.geometry import SharingGeometry, get_set_id
from privmm.coding.parameters import divide_up
from privmm.coordinator.shard.dealing_state import DealingState
from privmm.coordinator.shard.peer_directory import PeerDirectory
from privmm.coordinator.shard.privacy_gate import PrivacyGate
from privmm.coordinator.shard.send_window import SendWindow
from privmm.coordinator.shard.transfer import (
    BuildTile,
    CloseSource,
    DealTile,
    DistributorActions,
    EncodeTile,
    LoadSegment,
    OpenSource,
    Recipient,
    RecordHolders,
    Step,
    Transfer,
    Wait,
)
from privmm.planning.cost_model import S_PER_COEFFICIENT
from privmm.planning.memory import BUFFER_MEMORY_FRACTION
from privmm.planning.quorums import count_malicious_workers, count_names
from privmm.protocol.commands import CancelSegment, SendSegment
from privmm.protocol.counters import Counters
from privmm.protocol.dealing_messages import DealerTile
from privmm.protocol.messages import Tile
from privmm.protocol.specs import SegmentSpec, ShareSpec
from privmm.scheduling.events import TransferAborted

_ENCODER_COUNT = 2  # One transfer encodes while the other sends.
_FULL_WAVE_FRACTION = 0.9
_MAX_WAIT_FACTOR = 10
"""A tile waits for a full wave for this many times the cost of its coefficients."""
_MIN_WAVE_POLL_INTERVAL_S = 0.001
_MAX_IDLE_SOURCE_S = 0.5
"""A transfer that has waited this long for recipients gives its plaintext's memory to another."""
_MAX_BUFFER_S = 0.05
"""Buffered tiles delay the grants and the urgent tiles behind them by at most this long."""
_MAX_SESSION_BUFFER_BYTES = 16 << 20  # Half of the size at which a WorkerSession aborts.
_MAX_ENCODED_BYTES = 24 << 20
_MIN_PACED_BYTES = 1 << 16  # A smaller tile leaves in one burst, whatever else the shard sends.


class DistributorState:
    def __init__(
        self,
        actions: DistributorActions,
        sessions: Mapping[str, Recipient],
        directory: PeerDirectory,
        memory_bytes: int,
        totals: Counters,
        generator: random.Random,
    ) -> None:
        """`sessions` is a live view of the active ones, by key. `generator` samples their round trips."""
        self._actions, self._sessions, self._totals = actions, sessions, totals
        self._directory = directory
        self.transfers: dict[tuple[SegmentSpec, bool], Transfer] = {}
        """By segment, and by whether it is dealt."""
        self.dealing_state = DealingState(
            actions,
            sessions,
            directory,
            totals,
            self._send_directly,
            self._wake_dealt_transfers,
        )
        self._sequence = itertools.count()
        self._encoding: set[Transfer] = set()
        self._encoder_queue: list[tuple[tuple[int, int], Transfer]] = []
        self._window, self._send_queue = SendWindow(generator), deque[Transfer]()
        self._stalled: set[Recipient] = set()
        """The sessions that a wave has timed out on, and that have completed no transfer since."""
        self._max_buffered_bytes = BUFFER_MEMORY_FRACTION * memory_bytes

    def get_queued_bytes(self) -> int:
        return sum(transfer.count_queued_bytes() for transfer in self.transfers.values())

    # Events from the scheduler, the main process and the sessions.

    def send_segment(self, command: SendSegment) -> None:
        rates = command.shard_bytes_per_second, command.link_bytes_per_second
        self._window.set_rates(*rates, self._sessions.values())
        sessions = list(filter(None, map(self._sessions.get, command.worker_keys)))
        mask = (1 << command.segment.stop_tile - command.segment.first_tile) - 1
        if command.dealer_keys and (unlisted := [s for s in sessions if not self._directory.get_entry(s)]):
            self._add_recipients(replace(command, dealer_keys=[]), unlisted, mask)
            sessions = list(filter(self._directory.get_entry, sessions))
        self._add_recipients(command, sessions, mask)

    def cancel_segment(self, command: CancelSegment) -> None:
        sessions = list(filter(None, map(self._sessions.get, command.worker_keys)))
        self._cancel_recipients(lambda segment: segment == command.segment, sessions)

    def cancel_transfers(self) -> None:
        self._cancel_recipients(lambda _: True, list(self._sessions.values()))

    def forget_sets(self, set_ids: Collection[str]) -> None:
        """The scheduler cancels no transfer to a worker that has claimed to hold the share."""
        deleted_ids, sessions = set(set_ids), list(self._sessions.values())
        self._cancel_recipients(lambda segment: get_set_id(segment.sharing_id) in deleted_ids, sessions)

    def remove_session(self, session: Recipient) -> None:
        self._stalled.discard(session)
        self.dealing_state.remove_session(session)
        self._cancel_recipients(lambda _: True, [session])

    def resume_session(self, session: Recipient) -> None:
        """`session` has become writable."""
        for transfer in list(self.transfers.values()):
            if session in (transfer.dealing.dealers if transfer.dealing else transfer.awaited_tiles):
                self._wake_transfer(transfer)

    def _add_recipients(self, command: SendSegment, sessions: Collection[Recipient], mask: int) -> None:
        key = command.segment, bool(command.dealer_keys)
        if not (transfer := self.transfers.get(key)):
            transfer = self.transfers[key] = Transfer(command, (command.size_class, next(self._sequence)))
            self._start_step(transfer, LoadSegment())
        for session in sessions:
            transfer.awaited_tiles[session] = transfer.awaited_tiles.get(session, 0) | mask
        self._wake_transfer(transfer)

    def _send_directly(self, transfer: Transfer, sessions: Collection[Recipient], mask: int) -> None:
        self._add_recipients(replace(transfer.command, dealer_keys=[]), sessions, mask)

    def _cancel_recipients(
        self, is_cancelled: Callable[[SegmentSpec], bool], sessions: list[Recipient]
    ) -> None:
        for dealing in list(self.dealing_state.dealings.values()):
            if is_cancelled(dealing.transfer.command.segment):
                self.dealing_state.cancel_recipients(dealing, sessions)
        for transfer in list(self.transfers.values()):
            if is_cancelled(transfer.command.segment):
                self._remove_recipients(transfer, sessions)

    # Events from steps.

    def finish_step(self, transfer: Transfer, result: Any = None) -> None:
        match transfer.phase:
            case BuildTile():
                return self._encode_next_group(transfer)
            case DealTile() if result is None:
                transfer.groups.clear()
                self.dealing_state.abandon_transfer(transfer)
                return self._encode_next_group(transfer)
            case EncodeTile() | DealTile():
                if transfer.dealing:
                    result, macs = result
                    transfer.dealing.macs.append(macs)
                return self._queue_payloads(transfer, zip(transfer.groups.popleft(), result, strict=True))
            case LoadSegment():
                self._set_segment(transfer, *result)
            case OpenSource():
                transfer.has_source, transfer.idle_s = True, 0.0
            case CloseSource():
                transfer.has_source, transfer.is_resumed = False, True
            case RecordHolders(holder_ids):
                refused_ids = holder_ids - transfer.gate.holder_ids
                sessions = [session for session in transfer.awaited_tiles if session.holder_id in refused_ids]
                self._abort_sessions(transfer, sessions, is_refused=True)
        self._advance_transfer(transfer)

    def fail_step(self, transfer: Transfer, is_set_retired: bool) -> None:
        """The scheduler needs no report of a retired set: it forgets the set once the leader deletes it."""
        if not is_set_retired:
            self._abort_sessions(transfer, list(transfer.awaited_tiles), is_refused=False)
        self._end_transfer(transfer)
        self._encoding.discard(transfer)
        self._assign_encoders()

    # From one tile to the next.

    def _set_segment(self, transfer: Transfer, geometry: SharingGeometry, gate: PrivacyGate) -> None:
        transfer.geometry, transfer.share, transfer.gate = geometry, ShareSpec.from_geometry(geometry), gate
        transfer.tile_size_bytes = geometry.packed_tile_size_bytes
        residue_count = geometry.count_coefficient_residues(transfer.tiles)
        transfer.is_small = residue_count <= SMALL_FRAME_BYTES or transfer.command.size_class == 0

    def _advance_transfer(self, transfer: Transfer) -> None:
        """Choose the next phase of a transfer that has no tile in progress."""
        now, sessions = self._actions.get_time(), transfer.awaited_tiles
        if transfer.phase in (Wait.WRITABLE_RECIPIENT, Wait.FULL_WAVE):
            transfer.idle_s += now - transfer.idle_since
        transfer.idle_since = now
        is_source_idle = transfer.has_source and transfer.idle_s > _MAX_IDLE_SOURCE_S
        if not (sessions and transfer.gate.is_live(self._actions.get_wall_time())):
            self._end_transfer(transfer)
        # A wait for a wave always ends in a tile, so that every read of the plaintext makes progress.
        elif (
            is_source_idle and transfer.phase != Wait.FULL_WAVE and self._actions.has_source_waiters(transfer)
        ):
            self._start_step(transfer, CloseSource())
        elif not self._is_writable(transfer):
            transfer.phase = Wait.WRITABLE_RECIPIENT
            if transfer.has_source or transfer.dealing:
                self._set_timer(transfer, now, _MAX_IDLE_SOURCE_S)
        elif not transfer.has_source:
            self._start_step(transfer, OpenSource(transfer.is_resumed))
        elif new_ids := {session.holder_id for session in sessions} - transfer.gate.holder_ids:
            self._start_step(transfer, RecordHolders(new_ids))
        elif not transfer.is_dealt and self._wait_for_wave(transfer, now):
            transfer.phase = Wait.FULL_WAVE
        elif transfer.is_small:
            if not self._start_tile(transfer):
                self._advance_transfer(transfer)
        else:
            transfer.phase = Wait.ENCODER
            heapq.heappush(self._encoder_queue, (transfer.priority, transfer))
            self._assign_encoders()

    def _is_writable(self, transfer: Transfer) -> bool:
        if transfer.is_dealt:
            return self.dealing_state.is_ready(transfer)
        return any(session.is_writable for session in transfer.awaited_tiles)

    def _wait_for_wave(self, transfer: Transfer, now: float) -> bool:
        """Return True, and set a timer, until 90% of the recipients are writable: at most 10 x `build_s`.

        Stalled sessions are left out, up to a tenth of the fleet, which may exceed a tenth of the recipients.
        """
        build_s = transfer.geometry.count_coefficient_residues(range(1)) * S_PER_COEFFICIENT
        if transfer.phase != Wait.FULL_WAVE:
            transfer.wave_deadline = now + _MAX_WAIT_FACTOR * build_s
        blocked = {session for session in transfer.awaited_tiles if not session.is_writable}
        max_count = count_malicious_workers(count_names(self._sessions)) if blocked else 0
        awaited_count = len(transfer.awaited_tiles) - min(len(blocked & self._stalled), max_count)
        if len(transfer.awaited_tiles) - len(blocked) >= _FULL_WAVE_FRACTION * awaited_count:
            return False
        if now >= transfer.wave_deadline:
            if len(blocked) <= max_count:  # Otherwise the workers' links are the limit.
                self._stalled |= blocked
            return False
        self._set_timer(transfer, now, max(build_s, _MIN_WAVE_POLL_INTERVAL_S))
        return True

    def _assign_encoders(self) -> None:
        unready_transfers = []
        while self._encoder_queue and len(self._encoding) < _ENCODER_COUNT:
            transfer = heapq.heappop(self._encoder_queue)[1]
            if self._start_tile(transfer):
                self._encoding.add(transfer)
            else:
                unready_transfers.append(transfer)
        for transfer in unready_transfers:
            self._advance_transfer(transfer)

    def _set_timer(self, transfer: Transfer, now: float, delay_s: float) -> None:
        if now + delay_s < transfer.timer_at:
            transfer.timer_at = now + delay_s
            self._actions.call_later(delay_s, functools.partial(self._run_timer, transfer, transfer.timer_at))

    def _run_timer(self, transfer: Transfer, time_s: float) -> None:
        if time_s == transfer.timer_at:
            transfer.timer_at = math.inf
            if transfer.phase in (Wait.WRITABLE_RECIPIENT, Wait.FULL_WAVE):
                self._advance_transfer(transfer)

    def _wake_transfer(self, transfer: Transfer) -> None:
        if transfer.phase is Wait.WRITABLE_RECIPIENT:
            self._advance_transfer(transfer)

    def _wake_dealt_transfers(self) -> None:
        for transfer in sorted(self.transfers.values(), key=lambda transfer: transfer.priority):
            if transfer.is_dealt:
                self._wake_transfer(transfer)

    def _remove_recipients(self, transfer: Transfer, sessions: list[Recipient]) -> None:
        for session in sessions:
            transfer.awaited_tiles.pop(session, None)
        if not transfer.awaited_tiles:
            self._wake_transfer(transfer)

    def _abort_sessions(self, transfer: Transfer, sessions: list[Recipient], is_refused: bool) -> None:
        self._remove_recipients(transfer, sessions)
        if keys := [session.key for session in sessions]:
            self._actions.send_event(TransferAborted(transfer.command.segment.sharing_id, keys, is_refused))

    def _start_step(self, transfer: Transfer, step: Step) -> None:
        transfer.phase = step
        self._actions.start_step(transfer, step)

    def _end_transfer(self, transfer: Transfer) -> None:
        transfer.phase = None
        del self.transfers[transfer.command.segment, transfer.is_dealt]
        if transfer.dealing:
            self.dealing_state.close_dealing(transfer.dealing)
        self._actions.end_transfer(transfer)

    # One tile.

    def _start_tile(self, transfer: Transfer) -> bool:
        is_selected = (
            self.dealing_state.select_tile(transfer) if transfer.is_dealt else self._select_tile(transfer)
        )
        if is_selected:
            self._start_step(transfer, BuildTile(transfer.tile_index))
        return is_selected

    def _select_tile(self, transfer: Transfer) -> bool:
        """Return False if no recorded holder is writable."""
        holders = [s for s in transfer.awaited_tiles if s.holder_id in transfer.gate.holder_ids]
        if not (writable_sessions := [session for session in holders if session.is_writable]):
            return False
        sessions = transfer.take_tile(writable_sessions, self._list_bufferable_sessions(transfer, holders))
        self._stalled.difference_update(s for s in sessions if s not in transfer.awaited_tiles)
        # Each EncodeTile reads all the coefficients from memory, so it serves as many points as fit.
        group_count = divide_up(len(sessions) * transfer.tile_size_bytes, _MAX_ENCODED_BYTES)
        transfer.groups.extend(filter(None, (sessions[index::group_count] for index in range(group_count))))
        return True

    def _list_bufferable_sessions(self, transfer: Transfer, holders: list[Recipient]) -> list[Recipient]:
        """Return the backpressured `holders`, if their tiles take less memory than the coefficients."""
        max_bytes = min(transfer.command.link_bytes_per_second * _MAX_BUFFER_S, _MAX_SESSION_BUFFER_BYTES)
        sessions = [s for s in holders if not s.is_writable and s.get_write_buffer_size() < max_bytes]
        size_bytes = len(sessions) * transfer.tile_size_bytes
        if not sessions or size_bytes >= transfer.geometry.coefficients_size_bytes:
            return []
        size_bytes += sum(session.get_write_buffer_size() for session in self._sessions.values())
        return sessions if size_bytes < self._max_buffered_bytes else []

    def _encode_next_group(self, transfer: Transfer) -> None:
        if transfer.groups:
            points = list(map(transfer.gate.get_point, transfer.groups[0]))
            self._start_step(
                transfer, transfer.dealing.create_step(points) if transfer.dealing else EncodeTile(points)
            )
        else:
            if transfer.dealing:
                self.dealing_state.finish_tile(transfer.dealing)
            self._encoding.discard(transfer)
            self._advance_transfer(transfer)  # First, so that it keeps its encoder from a later transfer.
            self._assign_encoders()

    def _queue_payloads(self, transfer: Transfer, payloads: Iterable[tuple[Recipient, Any]]) -> None:
        transfer.phase = Wait.SEND_WINDOW
        transfer.payloads.extend(payloads)
        while transfer.is_small and transfer.payloads:
            self._send_payload(transfer, *transfer.payloads.popleft())
        if transfer.payloads and transfer not in self._send_queue:
            self._send_queue.append(transfer)
            if len(self._send_queue) == 1:  # Otherwise a timer is set.
                self._fill_window()
        self._resume_encoding(transfer)

    def _resume_encoding(self, transfer: Transfer) -> None:
        """A dealing encodes its next tile while the last one leaves. It is sealed once all have left."""
        dealing = transfer.dealing
        max_count = len(dealing.dealers) if dealing and len(dealing.macs) < len(dealing.positions) else 0
        if transfer.phase is Wait.SEND_WINDOW and len(transfer.payloads) <= max_count:
            self._encode_next_group(transfer)

    def _fill_window(self) -> None:
        """Send a payload of each queued transfer in turn, until the window is full."""
        while self._send_queue:
            now = self._actions.get_time()
            if delay_s := self._window.poll(now):
                return self._actions.call_later(delay_s, self._fill_window)
            if (transfer := self._send_queue.popleft()).payloads:  # A closed dealing has none.
                session, payload = transfer.payloads.popleft()
                self._window.add_tile(session, payload.nbytes, now)
                self._send_payload(transfer, session, payload)
            if transfer.payloads:
                self._send_queue.append(transfer)
            self._resume_encoding(transfer)

    def _send_payload(self, transfer: Transfer, session: Recipient, payload: Any) -> None:
        if not transfer.gate.admits_session(session, self._actions.get_wall_time()):
            return
        is_rate_lower_bound = payload.nbytes >= _MIN_PACED_BYTES and not session.get_bytes_in_transit()
        if dealing := transfer.dealing:
            if session not in dealing.dealers:
                return
            session.send_payload(DealerTile(dealing.id, is_rate_lower_bound), payload)
            dealing.unreported_bytes += payload.nbytes
        else:
            session.send_payload(Tile(transfer.share, transfer.tile_index, is_rate_lower_bound), payload)
        self._totals.sent_bytes += payload.nbytes
