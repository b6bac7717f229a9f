"""A shard's decisions about dealings: who deals, who may pull, and when tiles take the direct path instead.

It does no I/O. The DistributorState builds and paces a dealt transfer's tiles, and this class addresses them.
A dealing fills tile by tile, is sealed once the dealers have all tiles, and closes once no recipient waits.
No tile is dealt twice in one dealing, so its z is never needed again: a dealer that misses a tile leaves.
"""

import itertools
import math
import os
import statistics
from collections.abc import Callable, Collection, Mapping

from privmm.coding.geometry import Slicing
from privmm.coding.masks import draw_keys
from privmm.coordinator.shard import dealing_timeouts as timeouts
from privmm.coordinator.shard.peer_directory import PeerDirectory
from privmm.coordinator.shard.transfer import Dealing, DistributorActions, Recipient, Transfer
from privmm.planning.memory import count_dealing_tiles
from privmm.planning.quorums import count_malicious_workers, count_names, has_honest_majority
from privmm.protocol import dealing_messages as messages
from privmm.protocol.counters import Counters
from privmm.scheduling.events import DealingTimedOut, PeerTrafficCounted

_MAX_DEALER_BUFFER_BYTES = 2 << 20
_CHECK_INTERVAL_S = 0.05
_LARGE_DEALING_BYTES = 4 << 20
"""Of one recipient's subshares. Such traffic is reported once a check, since each report wakes the scheduler.
Less is reported for each recipient, since its job may end before the next check."""
_ALL_SPARES_DURATION_S = 600.0
_PAUSE_FACTOR = 10
"""A dealer that has left a dealing deals again after this multiple of the time that it delayed the others."""


class DealingState:
    def __init__(
        self,
        actions: DistributorActions,
        sessions: Mapping[str, Recipient],
        directory: PeerDirectory,
        totals: Counters,
        send_directly: Callable[[Transfer, Collection[Recipient], int], None],
        wake_transfers: Callable[[], None],
    ) -> None:
        """`send_directly` gets a mask of the transfer's tiles."""
        self._actions, self._sessions, self._directory = actions, sessions, directory
        self._totals, self._send_directly, self._wake_transfers = totals, send_directly, wake_transfers
        self.dealings: dict[bytes, Dealing] = {}
        self._stalled_until: dict[Recipient, float] = {}
        """Of the dealers that have left a dealing with a full write buffer. They must also drain it."""
        self._first_dealt_at: dict[Recipient, float] = {}
        self._is_memory_awaited, self._check_at, self._filled_at = False, math.inf, -math.inf
        self._needs_all_spares_until = -math.inf
        """Set when a dealing has failed for more recipients than may be malicious."""

    def validate_state(self) -> None:
        """Assert that each dealing either fills or awaits a report, and that a timer watches it."""
        assert not self.dealings or self._check_at < math.inf
        assert all(session.is_active for session in (*self._stalled_until, *self._first_dealt_at))
        for dealing in self.dealings.values():
            is_filling = dealing.transfer.dealing is dealing
            assert is_filling == (dealing.sealed_at == math.inf) == (not dealing.waiting_recipients)
            assert not is_filling or dealing.transfer.phase
            assert dealing.waiting_recipients.keys() <= dealing.mac_keys.keys()
            assert all(session.is_active for session in (*dealing.dealers, *dealing.waiting_recipients))

    # Filling.

    def is_ready(self, transfer: Transfer) -> bool:
        """Whether the dealers have the memory and the link capacity for the transfer's next tile."""
        if self._count_reserved_bytes(dealing := transfer.dealing) >= transfer.command.dealer_memory_bytes:
            self._is_memory_awaited = True
            return False
        now = self._actions.get_time()
        return not dealing or dealing.has_writable_quorum() or timeouts.is_filling_late(dealing, now)

    def select_tile(self, transfer: Transfer) -> bool:
        """Select the next tile and its dealers. Return False if the transfer must wait, or has changed."""
        if not self.is_ready(transfer) or not (dealing := transfer.dealing or self._open_dealing(transfer)):
            return False
        now = self._actions.get_time()
        is_late = timeouts.is_filling_late(dealing, now) and not dealing.has_writable_quorum()
        max_bytes = 0 if is_late else _MAX_DEALER_BUFFER_BYTES
        for dealer in [item for item in dealing.dealers if not item.is_writable]:
            if dealer.get_write_buffer_size() >= max_bytes:
                self._stalled_until[dealer] = now + _PAUSE_FACTOR * (now - dealing.writable_since)
                del dealing.dealers[dealer]
                dealer.send_message(messages.CloseDealing(dealing.id))
        if len(dealing.dealers) < dealing.slicing.threshold:
            self.abandon_transfer(transfer)
            return False
        transfer.cursor = dealing.positions.start + len(dealing.macs) + 1
        transfer.groups.append(list(dealing.dealers))
        return True

    def finish_tile(self, dealing: Dealing) -> None:
        """All payloads of the earlier tiles have been sent, and those of this one if it is the last."""
        self._filled_at = self._actions.get_time()
        dealing.tile_deadline = self._filled_at + timeouts.get_tile_timeout(dealing)
        if len(dealing.macs) == len(dealing.positions):
            self._seal_dealing(dealing.transfer, dealing)

    def abandon_transfer(self, transfer: Transfer) -> None:
        """Close the dealing that is filling, and send all that the transfer still owes on the direct path."""
        for session, mask in transfer.awaited_tiles.items():
            self._fall_back(transfer, [session], mask)
        transfer.awaited_tiles.clear()
        if transfer.dealing:
            self.close_dealing(transfer.dealing)

    def _count_reserved_bytes(self, dealing: Dealing | None) -> float:
        """Return a dealer's bytes of `dealing` so far and of all older ones, or 0 for the oldest."""
        older_dealings = itertools.takewhile(lambda item: item is not dealing, self.dealings.values())
        size_bytes = sum(item.dealer_size_bytes for item in older_dealings)
        return size_bytes + (dealing.tile_size_bytes * len(dealing.macs) if dealing and size_bytes else 0)

    def _open_dealing(self, transfer: Transfer) -> Dealing | None:
        command, gate, wall_time = transfer.command, transfer.gate, self._actions.get_wall_time()
        now = self._actions.get_time()
        self._stalled_until = {
            s: at for s, at in self._stalled_until.items() if now < at or not s.is_writable
        }
        dealers_by_point = {
            gate.get_point(session): session
            for session in filter(None, map(self._sessions.get, command.dealer_keys))
            if session not in self._stalled_until
            and gate.admits_session(session, wall_time)
            and (entry := self._directory.get_entry(session))
            and entry.address
        }
        # Each missing dealer costs a slice, so that the spare dealers still outvote the liars.
        slice_count = max(1, command.slice_count - (len(command.dealer_keys) - len(dealers_by_point)))
        if 2 * slice_count < command.slice_count:
            self.abandon_transfer(transfer)
            return None
        if not (holders := [s for s in transfer.awaited_tiles if gate.admits_session(s, wall_time)]):
            return None
        slice_count = max(slice_count, self._count_slices_after_exclusions(transfer, len(dealers_by_point)))
        center = statistics.median_low(dealers_by_point or [0])
        positions, slicing = _choose_tiles(transfer, transfer.find_next_tile(holders), slice_count, center)
        dealers = {session: self._get_index(session) for session in dealers_by_point.values()}
        dealing = transfer.dealing = Dealing(
            os.urandom(messages.DEALING_ID_BYTES), transfer, positions, slicing, dealers, now
        )
        dealing.mac_keys = {s: draw_keys(1) for s in holders if transfer.awaited_tiles[s] & dealing.mask}
        dealing.connecting_at = statistics.median(self._first_dealt_at.setdefault(s, now) for s in holders)
        dealing.quorum = max(1, len(dealers) - self._count_malicious_workers())
        self.dealings[dealing.id] = dealing
        dealing.backlog_s = sum(item.direct_s for item in self.dealings.values())
        if self._check_at == math.inf:
            self._set_timer()
        message = messages.OpenDealing(dealing.id, slicing, list(map(self._get_index, dealing.mac_keys)))
        for dealer in dealers:
            self._directory.send_update(dealer)
            dealer.send_message(message)
        return dealing

    def _count_slices_after_exclusions(self, transfer: Transfer, dealer_count: int) -> int:
        """Connected excluded workers are part of the malicious tenth, and need no spare dealers.

        A tenth of the fleet stays spare, for dealers that stall or vanish. Return 0 if no spare is saved.
        """
        excluded_count = self._actions.count_excluded_workers()
        if not excluded_count or self._actions.get_time() < self._needs_all_spares_until:
            return 0
        liar_count = count_malicious_workers(count_names(self._sessions) + excluded_count) - excluded_count
        spare_count = max(2 * liar_count, self._count_malicious_workers())
        return dealer_count - transfer.geometry.code.get_mask_count(transfer.share.side) - spare_count

    def _seal_dealing(self, transfer: Transfer, dealing: Dealing) -> None:
        transfer.dealing, wall_time = None, self._actions.get_wall_time()
        fields = dealing.id, dealing.slicing, transfer.share, transfer.tiles[dealing.positions.start]
        dealer_indexes, timeout_s = list(dealing.dealers.values()), timeouts.get_stall_timeout(dealing)
        for (session, mac_key), *macs in zip(dealing.mac_keys.items(), *dealing.macs, strict=True):
            if session in transfer.awaited_tiles and transfer.gate.admits_session(session, wall_time):
                transfer.remove_tiles(session, dealing.mask)
                dealing.waiting_recipients[session] = None
                self._directory.send_update(session)
                session.send_message(
                    messages.DealingSealed(*fields, dealer_indexes, timeout_s, mac_key, macs)
                )
        dealing.sealed_at = self._actions.get_time()
        self._update_progress(dealing)

    # Sealed dealings.

    def receive_report(self, session: Recipient, report: messages.DealingReport) -> bool:
        """Return False if the untrusted `report` was not awaited."""
        dealing = self.dealings.get(report.dealing_id)
        if not dealing or session not in dealing.waiting_recipients:
            return False
        if isinstance(report, messages.DealingFailed):
            self._remove_recipient(dealing, session)
            self._fall_back(dealing.transfer, [session], dealing.mask)
            dealing.failed_count += 1
            now = self._actions.get_time()
            if dealing.failed_count > self._count_malicious_workers():
                self._needs_all_spares_until = now + _ALL_SPARES_DURATION_S
            self._count_timeouts(dealing, now > dealing.sealed_at + timeouts.get_stall_timeout(dealing))
        else:
            self._totals.peer_bytes += (peer_bytes := dealing.slicing.threshold * dealing.subshare_size_bytes)
            dealing.unreported_peer_bytes += peer_bytes
            if peer_bytes < _LARGE_DEALING_BYTES:
                self._report_traffic(dealing)
            self._remove_recipient(dealing, session)
        return True

    def cancel_recipients(self, dealing: Dealing, sessions: Collection[Recipient]) -> None:
        for session in [item for item in sessions if item in dealing.waiting_recipients]:
            session.send_message(messages.CancelDealing(dealing.id))
            self._remove_recipient(dealing, session)

    def remove_session(self, session: Recipient) -> None:
        self._stalled_until.pop(session, None)
        self._first_dealt_at.pop(session, None)
        for dealing in list(self.dealings.values()):
            dealing.dealers.pop(session, None)
            if session in dealing.waiting_recipients:
                self._remove_recipient(dealing, session)

    def close_dealing(self, dealing: Dealing) -> None:
        del self.dealings[dealing.id]
        self._is_memory_awaited = False
        if dealing.transfer.dealing is dealing:
            dealing.transfer.dealing = None
            dealing.transfer.payloads.clear()
        for dealer in dealing.dealers:
            dealer.send_message(messages.CloseDealing(dealing.id))
        self._report_traffic(dealing)
        self._actions.call_later(0, self._wake_transfers)

    def _remove_recipient(self, dealing: Dealing, session: Recipient) -> None:
        del dealing.waiting_recipients[session]
        self._update_progress(dealing)

    def _update_progress(self, dealing: Dealing) -> None:
        if not dealing.waiting_recipients:
            self.close_dealing(dealing)
        elif dealing.majority_s is None and 2 * len(dealing.waiting_recipients) <= len(dealing.mac_keys):
            dealing.majority_s = self._actions.get_time() - dealing.sealed_at

    def _set_timer(self) -> None:
        self._check_at = self._actions.get_time() + _CHECK_INTERVAL_S
        self._actions.call_later(_CHECK_INTERVAL_S, self._check_dealings)

    def _check_dealings(self) -> None:
        """Dealers know no expiry, so the dealing of an expired or deleted sharing must close."""
        now, wall_time = self._actions.get_time(), self._actions.get_wall_time()
        malicious_count = self._count_malicious_workers()
        for dealing in list(self.dealings.values()):
            dealing.backlog_s += now - self._check_at  # A stalled shard renews no lease, and reads no report.
            if dealing.unreported_peer_bytes:
                self._report_traffic(dealing)
            if not dealing.is_mostly_writable():  # The cause may be the shard's own link.
                dealing.writable_since = now
            if not (sessions := list(dealing.waiting_recipients)):
                continue
            is_mostly_honest = has_honest_majority(len(sessions), malicious_count)
            timeout_s = timeouts.get_sealed_timeout(
                dealing, self._filled_at, self._is_memory_awaited, is_mostly_honest
            )
            if not dealing.transfer.gate.is_live(wall_time):
                self.cancel_recipients(dealing, sessions)
            elif now >= dealing.sealed_at + timeout_s:
                self._count_timeouts(dealing, len(sessions))
                self._fall_back(dealing.transfer, sessions, dealing.mask)
                self.cancel_recipients(dealing, sessions)
        self._wake_transfers()
        self._check_at = math.inf
        if self.dealings:
            self._set_timer()

    def _count_timeouts(self, dealing: Dealing, count: int) -> None:
        """The scheduler pauses dealing once `dealing` has timed out for most recipients."""
        previous_count, dealing.timeout_count = dealing.timeout_count, dealing.timeout_count + count
        max_count = max(len(dealing.mac_keys) // 2, 2 * self._count_malicious_workers())
        if previous_count <= max_count < dealing.timeout_count:
            self._actions.send_event(DealingTimedOut())

    def _fall_back(self, transfer: Transfer, sessions: Collection[Recipient], mask: int) -> None:
        tile_count = len(sessions) * mask.bit_count()
        size_bytes = tile_count * transfer.share.packed_bytes // transfer.share.tile_count
        self._actions.send_event(PeerTrafficCounted(transfer.command.run.run_id, size_bytes))
        self._send_directly(transfer, sessions, mask)

    def _report_traffic(self, dealing: Dealing) -> None:
        counts = dealing.unreported_bytes, 0, dealing.unreported_peer_bytes
        self._actions.send_event(PeerTrafficCounted(dealing.transfer.command.run.run_id, *counts))
        dealing.unreported_bytes = dealing.unreported_peer_bytes = 0

    def _count_malicious_workers(self) -> int:
        return count_malicious_workers(count_names(self._sessions))

    def _get_index(self, session: Recipient) -> int:
        entry = self._directory.get_entry(session)
        assert entry, "only listed sessions take part in a dealing"
        return entry.peer_index


def _choose_tiles(transfer: Transfer, position: int, slice_count: int, center: int) -> tuple[range, Slicing]:
    """Divide the transfer's tiles from `position` on equally among few dealings, and return the first."""
    geometry, share = transfer.geometry, transfer.share
    max_count = count_dealing_tiles(geometry, slice_count, transfer.command.dealer_memory_bytes)
    stop = max(transfer.awaited_tiles.values()).bit_length()
    dealing_count = math.ceil((stop - position) / max_count)
    positions = range(position, position + math.ceil((stop - position) / dealing_count))
    tile_sizes = [math.prod(share.get_tile_shape(transfer.tiles[index])[1:]) for index in positions]
    code = geometry.code
    exponents, mask_count = code.get_exponents(share.side), code.get_mask_count(share.side)
    return positions, Slicing(code.prime_count, exponents, slice_count, mask_count, tile_sizes, center)
