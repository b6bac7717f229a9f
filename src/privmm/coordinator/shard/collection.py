"""A shard's decisions about one collected cell. It does no I/O, and never reads a payload.

Each of the cell's R points is either collected or direct: an author whose parts do not reach every collector
gets a Grant instead. So no dispute between an author and a collector needs a verdict.
"""

import enum
import math
import secrets
from collections import defaultdict, deque
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Any

from privmm.coding.decoding import WrongResult
from privmm.coding.geometry import SharingGeometry
from privmm.coding.masks import draw_keys
from privmm.coding.pads import split_residues
from privmm.coordinator.shard.cell import CellPieces, ReceivedPiece
from privmm.coordinator.shard.collector_timing import Reply
from privmm.coordinator.shard.privacy_gate import PrivacyGate
from privmm.field.primes import get_packed_size
from privmm.planning.memory import get_collection_bytes
from privmm.planning.quorums import get_worker_name
from privmm.protocol import collecting_messages as messages
from privmm.protocol.commands import Message, OpenCell
from privmm.protocol.messages import Offer
from privmm.protocol.peer_messages import MAX_PEER_PAYLOAD_BYTES
from privmm.scheduling import events

if TYPE_CHECKING:
    from privmm.coordinator.shard.collection_table import CollectingSession, CollectionTable


class Phase(enum.Enum):
    GATHERING = enum.auto()
    """The cell lacks pieces, or waits for its turn on the shard's link."""
    RECEIVING = enum.auto()
    CHECKING = enum.auto()
    """The shard computes, and waits for no worker."""
    AUDITING = enum.auto()
    """A result was wrong, and the shard tests the parts that it came from."""
    DONE = enum.auto()


@dataclass(eq=False)
class AuthorRecord:
    session: "CollectingSession"
    offer: Offer
    pad_key: bytes = field(default_factory=lambda: draw_keys(1), repr=False)
    """It is drawn for this record and sent once, so it covers one piece."""
    forwarded_at: float = math.inf
    part_hashes: list[bytes] = field(default_factory=list)
    is_direct: bool = False

    @property
    def name(self) -> str:
        return self.session.identity.name


@dataclass(eq=False)
class CollectorRecord:
    session: "CollectingSession"
    peer_index: int
    collection_id: int = field(default_factory=lambda: secrets.randbits(63))
    ticket_key: bytes = field(default_factory=lambda: draw_keys(1), repr=False)
    is_open: bool = False
    part_hashes: dict[str, bytes] = field(default_factory=dict)
    reported_at: dict[str, float] = field(default_factory=dict)
    """When each of `part_hashes` arrived."""
    reply: Reply = field(default_factory=Reply)
    results: list[Any] = field(default_factory=list)


@dataclass(eq=False)
class Audit:
    prime_index: int
    result: list[Any]
    """The payloads that failed their check."""
    queue: deque[AuthorRecord] = field(default_factory=deque)
    """The authors whose parts are requested."""
    passed_parts: dict[AuthorRecord, Any] = field(default_factory=dict)
    has_found_liar: bool = False
    next_part: Reply = field(default_factory=Reply)
    """The wait since the last part."""


class CollectedCell:
    def __init__(
        self,
        table: "CollectionTable",
        command: OpenCell,
        pieces: CellPieces,
        a: SharingGeometry,
        b: SharingGeometry,
        gates: list[PrivacyGate],
    ) -> None:
        """`gates` are those of both sharing sets."""
        self._table, self._actions, self._timing, self.gates = table, table.actions, table.timing, gates
        self.command, self.pieces, self.code = command, pieces, a.code
        self.residue_count = a.block_width * b.block_width
        """Of a part."""
        self.part_bytes = get_packed_size(self.residue_count)
        self._collection_bytes = get_collection_bytes(a.code.recovery_threshold, self.part_bytes)
        self._transfer_s = a.code.recovery_threshold * self.part_bytes / command.link_bytes_per_second
        self.block_count = a.code.row_splits * a.code.column_splits
        self.result_bytes = self.block_count * pieces.piece_size_bytes
        self._candidate_keys = command.collector_keys if self.part_bytes <= MAX_PEER_PAYLOAD_BYTES else []
        self.phase = Phase.GATHERING
        self.collectors: list[CollectorRecord] = []
        """By prime. Without any, all pieces are direct."""
        self._authors: dict[str, AuthorRecord] = {}
        self._pending: dict[str, AuthorRecord] = {}
        """By name, as `_authors`: those whose parts some collector lacks."""
        self._request_id, self._attempt_count, self._first_offer_at = 0, 0, math.inf
        self.delays_s = defaultdict[str, float](float)
        """By key: how much longer than for the others the cell has waited for each collector."""
        self.used_authors: dict[int, AuthorRecord] = {}
        """By point: those of the current results."""
        self.used_pieces: dict[int, Any] = {}
        """By point: the direct pieces that complete them."""
        self._audit: Audit | None = None
        self.received_bytes = self.peer_bytes = 0

    @property
    def is_backlogged(self) -> bool:
        """Whether so many pieces wait for collectors that the cell's delay says nothing of the fleet."""
        count = len(self._pending)
        return 2 * count >= self.code.recovery_threshold and count > self._timing.malicious_count

    @property
    def is_ready(self) -> bool:
        return self.phase is Phase.GATHERING and self.pieces.is_full and self.pieces.verifier is not None

    @property
    def pending_transfer_s(self) -> float:
        """The time of the parts that each collector awaits. Those of earlier attempts may be ahead."""
        return self._attempt_count * self._transfer_s * len(self._pending) / self.code.recovery_threshold

    @property
    def audited_collectors(self) -> list[CollectorRecord]:
        return [self.collectors[self._audit.prime_index]] if self._audit else []

    def list_pad_keys(self) -> dict[int, bytes]:
        return {point: author.pad_key for point, author in self.used_authors.items()}

    def validate_state(self) -> None:
        is_open = all(collector.is_open for collector in self.collectors)
        for name, author in self._pending.items():
            assert self._authors[name] is author and author.session.is_active and not author.is_direct, name
            assert self.collectors and is_open == (author.forwarded_at < math.inf), name
        for author in () if self.phase is Phase.DONE else self._list_accepted_authors().values():
            assert author.name not in self._pending and not author.is_direct, author.name
            assert author.part_hashes == [item.part_hashes[author.name] for item in self.collectors]
        is_awaiting = any(collector.reply.expected_sizes for collector in self.collectors)
        assert is_awaiting == (self.phase in (Phase.RECEIVING, Phase.AUDITING)), self.phase
        assert self.phase is not Phase.RECEIVING or self.pieces.is_full

    # Collectors.

    def open_collections(self) -> None:
        """Start with the first usable candidates, with new IDs and new pads. Direct pieces are kept."""
        self.close_collections()
        self._withdraw_authors(list(self._authors.values()))
        pending, self._authors, self._pending = self._pending, {}, {}
        self.phase, self._first_offer_at = Phase.GATHERING, math.inf
        self._attempt_count += 1
        keys = [] if self._timing.is_collecting_failing(self._table.get_time()) else self._candidate_keys
        found = list(filter(None, map(self._table.find_collector, keys)))
        for prime_index in range(self.code.prime_count if found else 0):
            session, peer_index = found[prime_index % len(found)]
            self.collectors.append(collector := CollectorRecord(session, peer_index))
            self._table.cells_by_collection[collector.collection_id] = self, prime_index
            self._table.directory.send_update(session)
            dimensions = prime_index, self.residue_count, self.code.recovery_threshold
            session.send_message(
                messages.OpenCollection(collector.collection_id, *dimensions, collector.ticket_key)
            )
        for author in pending.values():
            self._table.receiver.report_push(self.command.cell_id, author.session.key, False)
            self.receive_offer(author.session, author.offer)

    def close_collections(self) -> None:
        self._end_replies()
        for collector in self.collectors:
            del self._table.cells_by_collection[collector.collection_id]
            collector.session.send_message(messages.CloseCollection(collector.collection_id))
        self.collectors, self._audit = [], None

    def drop_unproven_collectors(self) -> None:
        """Take all pieces directly, unless a push has arrived."""
        if self.collectors and not self.peer_bytes:
            self._candidate_keys = []
            self.open_collections()

    def confirm_collection(self, collector: CollectorRecord, has_memory: bool) -> None:
        if collector.is_open:
            return
        self.delays_s[collector.session.key] += max(0.0, self._table.get_time() - self._first_offer_at)
        if not has_memory:  # That is no fault: the scheduler reserves no memory on spares.
            self._candidate_keys = [key for key in self._candidate_keys if key != collector.session.key]
            self.open_collections()
            return
        collector.is_open = True
        for author in list(self._pending.values()):
            self._forward_piece(author)

    def get_deadline(self, collector: CollectorRecord, now: float) -> float:
        """Return when the next answer of `collector` is due."""
        if not collector.is_open:
            return self._timing.get_open_deadline(self._transfer_s, self._first_offer_at, now)
        deadline = self._timing.get_reply_deadline(collector.reply, now)
        if self._audit:  # An audit is long, and holds up other cells. Its early parts earn no pause.
            return min(deadline, self._timing.get_reply_deadline(self._audit.next_part, now))
        return deadline

    def get_push_timeout_s(self, now: float) -> float:
        started_at = min((author.forwarded_at for author in self._pending.values()), default=now)
        transfers_s = (self._table.transfers_s[collector.session] for collector in self.collectors)
        return self._timing.get_push_timeout_s(max((self._transfer_s, *transfers_s)), started_at, now)

    def check_deadlines(self, now: float) -> None:
        if self.phase in (Phase.CHECKING, Phase.DONE):
            return
        # No other collector's failure ends an audit, or it could save an accomplice from exclusion.
        collectors = self.audited_collectors or self.collectors
        if not all(self._table.has_role(collector.session) for collector in collectors):
            self.open_collections()
            return
        timeout_s = self.get_push_timeout_s(now) if self._pending else 0.0
        late = [author for author in self._pending.values() if self._is_push_late(author, timeout_s, now)]
        # The scheduler cancels a full cell's tasks, and their authors then drop the unsent parts.
        for author in () if self.pieces.is_full else late:
            self._record_pushes(author)
        failed = [c for c in collectors if not c.session.is_active or now > self.get_deadline(c, now)]
        if not self.pieces.is_full:
            failed += filter(self._table.is_collector_unreachable, collectors)
        if failed:
            self._replace_collectors(failed)
            return
        for author in late:
            self._grant_piece(author)

    def _is_push_late(self, author: AuthorRecord, timeout_s: float, now: float) -> bool:
        """A collector's report may wait behind its result for another cell, which has its own deadline."""
        due_at = author.forwarded_at + timeout_s
        names = (c.session.identity.name for c in self.collectors if author.name not in c.part_hashes)
        return now > due_at and not any(self._timing.is_replying(name, due_at, now) for name in names)

    def _replace_collectors(self, collectors: list[CollectorRecord]) -> None:
        keys = list(dict.fromkeys(collector.session.key for collector in collectors))
        if late_keys := [key for key in keys if not self._actions.is_excluded(get_worker_name(key))]:
            self._actions.send_event(events.CollectionFailed(self.command.cell_id, late_keys))
        self._record_outcomes(keys)
        for key in keys:
            self._table.forget_pushes(key)
        self._candidate_keys = [key for key in self._candidate_keys if key not in keys]
        self.open_collections()

    def _record_outcomes(self, failed_keys: list[str]) -> None:
        for session in (item.session for item in self.collectors if item.session.is_active):
            self._timing.record_outcome(
                session.identity.name, session.key in failed_keys, self._table.get_time()
            )

    # Authors.

    def receive_offer(self, session: "CollectingSession", offer: Offer) -> None:
        name = session.identity.name
        if (author := self._authors.get(name)) is None:
            author = AuthorRecord(session, offer)
            if self.collectors and len(self._authors) * self.part_bytes < self._collection_bytes:
                self._authors[name] = self._pending[name] = author
                self._first_offer_at = min(self._first_offer_at, self._table.get_time())
                self._table.receiver.report_push(self.command.cell_id, session.key, True)
                self._forward_piece(author)
                return
        if name not in self._authors or author.is_direct or author.session is not session:
            self._table.receiver.grant_piece(session.key, offer)
        elif name not in self._pending:  # Its parts were spare, and the scheduler has asked for them again.
            self._accept_parts(author)

    def record_author_hashes(self, session: "CollectingSession", part_hashes: list[bytes]) -> None:
        author = self._pending.get(session.identity.name)
        if author and author.session is session and len(part_hashes) == len(self.collectors):
            author.part_hashes = part_hashes
            self._match_hashes(author)

    def record_collector_hashes(self, collector: CollectorRecord, part_hashes: dict[str, bytes]) -> int:
        """Return how many of them were expected."""
        names = [name for name in part_hashes if name in self._pending and name not in collector.part_hashes]
        now = self._table.get_time()
        for name in names:
            collector.part_hashes[name], collector.reported_at[name] = part_hashes[name], now
            self._match_hashes(self._pending[name])
        return len(names)

    def record_push_failure(self, session: "CollectingSession", collector: CollectorRecord) -> None:
        author = self._pending.get(session.identity.name)
        if author and author.session is session and author.name not in collector.part_hashes:
            self._table.record_push(collector, author, False)
            self._grant_piece(author)

    def remove_author(self, worker_key: str, name: str) -> None:
        """One session of `name` has closed. Parts that collectors hold stay in use, unless it is excluded."""
        if author := self._pending.get(name):
            if author.session.key == worker_key:
                self._end_push(author)
        elif name in self._authors and self.phase is not Phase.DONE and self._actions.is_excluded(name):
            self._withdraw_authors([self._authors[name]])

    def _forward_piece(self, author: AuthorRecord) -> None:
        if not all(collector.is_open for collector in self.collectors):
            return
        if not all(gate.admits_session(author.session, self._actions.get_wall_time()) for gate in self.gates):
            self._actions.refresh_holders(self)  # Another shard may have recorded this newcomer.
            self._grant_piece(author)
            return
        author.forwarded_at = self._table.get_time()
        ids = [collector.collection_id for collector in self.collectors]
        indexes = [collector.peer_index for collector in self.collectors]
        tickets = [messages.compute_ticket(item.ticket_key, author.name) for item in self.collectors]
        self._table.directory.send_update(author.session)
        author.session.send_message(
            messages.Forward(self.command.cell_id, author.pad_key, ids, indexes, tickets)
        )

    def _match_hashes(self, author: AuthorRecord) -> None:
        if author.forwarded_at == math.inf or not author.part_hashes:
            return
        name = author.name
        held_hashes = [collector.part_hashes.get(name) for collector in self.collectors]
        # Only the author's own hash proves an arrival. The first counts, so a slow collector adds nothing.
        items = zip(self.collectors, held_hashes, author.part_hashes, strict=True)
        if times := [collector.reported_at[name] for collector, held, pushed in items if held == pushed]:
            self._timing.push_latencies_s[name] = max(0.0, min(times) - author.forwarded_at)
        if None in held_hashes:
            return
        self.peer_bytes += self.pieces.piece_size_bytes
        self._record_pushes(author)
        if held_hashes != author.part_hashes:
            self._grant_piece(author)
            return
        del self._pending[author.name]
        self._accept_parts(author)

    def _record_pushes(self, author: AuthorRecord) -> None:
        for collector, part_hash in zip(self.collectors, author.part_hashes, strict=False):
            self._table.record_push(collector, author, collector.part_hashes.get(author.name) == part_hash)

    def _accept_parts(self, author: AuthorRecord) -> None:
        self.pieces.accept_piece(ReceivedPiece(author.session.key, author.session.identity, None))

    def _end_push(self, author: AuthorRecord) -> None:
        del self._pending[author.name]
        author.is_direct = True
        self._table.receiver.report_push(self.command.cell_id, author.session.key, False)

    def _grant_piece(self, author: AuthorRecord) -> None:
        self._end_push(author)
        if not self.pieces.is_full:
            self._table.receiver.grant_piece(author.session.key, author.offer)

    def _list_accepted_authors(self) -> dict[int, AuthorRecord]:
        accepted = self.pieces.accepted.items()
        return {point: self._authors[piece.sender.name] for point, piece in accepted if piece.data is None}

    def _withdraw_authors(self, authors: list[AuthorRecord]) -> None:
        for author in authors:
            author.is_direct = True
        if points := [point for point, author in self._list_accepted_authors().items() if author.is_direct]:
            keys = [self.pieces.accepted.pop(point).worker_key for point in points]
            self._table.receiver.withdraw_pieces(self.command.cell_id, keys)
            if self.phase is Phase.RECEIVING:  # The results are probably wrong, and the link is scarce.
                self._start_request(Phase.GATHERING)
                for collector in self.collectors:
                    collector.session.send_message(messages.FetchParts(collector.collection_id, 0, []))

    # Results and audits.

    def request_results(self) -> None:
        """The cell `is_ready`, and has its turn. It may turn out to lack pieces, or to need no results."""
        self.used_authors, self.used_pieces = self._list_accepted_authors(), self.pieces.list_direct_pieces()
        if excluded := [item for item in self.used_authors.values() if self._actions.is_excluded(item.name)]:
            self._withdraw_authors(excluded)
            return
        if not self.used_authors:
            self.finish_check(None)
            return
        self._record_outcomes([])
        names = [author.name for author in self.used_authors.values()]
        # Malicious authors may push late to one collector, so as many of its last reports do not count.
        index = max(0, len(names) - 1 - self._timing.malicious_count)
        ready_at = [sorted(item.reported_at[name] for name in names)[index] for item in self.collectors]
        for collector, time_s in zip(self.collectors, ready_at, strict=True):
            self.delays_s[collector.session.key] += time_s - min(ready_at)
        self._start_request(Phase.RECEIVING)
        points, exponents = [*self.used_authors, *self.used_pieces], self.code.get_product_exponents()
        ranges = split_residues(self.residue_count, messages.get_result_range_length(self.block_count))
        sizes = [self.block_count * get_packed_size(count) for _, count in ranges]
        for collector in self.collectors:
            request = messages.Interpolate(
                collector.collection_id, self._request_id, names, points, exponents
            )
            self._send_request(collector, request, sizes)

    def is_payload_expected(self, collector: CollectorRecord, request_id: int, size_bytes: int) -> bool:
        sizes = collector.reply.expected_sizes
        return request_id == self._request_id and bool(sizes) and size_bytes == sizes[0]

    def receive_payload(self, collector: CollectorRecord, payload: Any) -> None:
        reply, now = collector.reply, self._table.get_time()
        self.received_bytes += reply.expected_sizes[0]
        reply.received_bytes += reply.expected_sizes.popleft()
        if not reply.expected_sizes:
            session = collector.session
            self.delays_s[session.key] += self._timing.finish_reply(session.identity.name, reply, now)
        if self._audit:
            self._audit_part(self._audit, payload)
            return
        collector.results.append(payload)
        if not any(collector.reply.expected_sizes for collector in self.collectors):
            self.phase = Phase.CHECKING
            self._actions.start_check(self)

    def finish_check(self, wrong_result: WrongResult | None) -> None:
        if wrong_result is None:
            self.phase = Phase.DONE
            self.close_collections()
            self.pieces.on_complete()
        elif any(author.is_direct for author in self.used_authors.values()):  # One is excluded already.
            self._start_request(Phase.GATHERING)
        else:
            prime_index, point = wrong_result
            authors = [self.used_authors[point]] if point else list(self.used_authors.values())
            self._fetch_parts(Audit(prime_index, self.collectors[prime_index].results), authors)

    def finish_audit(self, is_forged: bool) -> None:
        assert self._audit
        if is_forged:
            self._reject_collector(self._audit, "as a collector is not the interpolation of its parts")
        else:
            self.open_collections()

    def _start_request(self, phase: Phase) -> None:
        self.phase, self._request_id, self._audit = phase, self._request_id + 1, None
        self._end_replies()

    def _end_replies(self) -> None:
        for collector in self.collectors:
            collector.reply.ended_at = min(collector.reply.ended_at, self._table.get_time())
            collector.reply, collector.results = Reply(), []

    def _send_request(
        self, collector: CollectorRecord, request: Message, payload_sizes: list[int], weight: float = 1.0
    ) -> None:
        collector.reply = Reply(self._table.get_time(), deque(payload_sizes), weight)
        self._timing.add_reply(collector.session.identity.name, collector.reply)
        collector.session.send_message(request)

    def _fetch_parts(self, audit: Audit, authors: list[AuthorRecord]) -> None:
        self._start_request(Phase.AUDITING)
        self._audit, audit.queue = audit, deque(authors)
        collector, names = self.collectors[audit.prime_index], [author.name for author in authors]
        request = messages.FetchParts(collector.collection_id, self._request_id, names)
        weight = max(1.0, audit.result[0].nbytes / self.part_bytes)
        self._send_request(collector, request, [self.part_bytes] * len(names), weight)

    def _audit_part(self, audit: Audit, payload: Any) -> None:
        """Author and collector have reported one hash. A part with it is evidence against the author."""
        author, reply = audit.queue.popleft(), self.collectors[audit.prime_index].reply
        audit.next_part = Reply(self._table.get_time(), deque([self.part_bytes]), reply.weight)
        is_valid = self._actions.check_part(self, author, audit.prime_index, payload)
        if is_valid is None:
            self._reject_collector(audit, "as a collector lacks the hash that it had reported")
            return
        if is_valid:
            audit.passed_parts[author] = payload
        else:
            audit.has_found_liar = True
            self._withdraw_authors([author])
            fault = "is out of range, or fails Freivalds' test"
            self._actions.reject_piece(self.command.run, author.name, 0, fault)
        if audit.queue:
            return
        if audit.has_found_liar:
            self._start_request(Phase.GATHERING)
        elif len(audit.passed_parts) < len(self.used_authors):
            self._fetch_parts(audit, list(self.used_authors.values()))
        else:
            self.phase = Phase.CHECKING
            self._actions.start_interpolation(self, audit)

    def _reject_collector(self, audit: Audit, fault: str) -> None:
        collector = self.collectors[audit.prime_index]
        self._actions.reject_piece(self.command.run, collector.session.identity.name, 0, fault)
        self._replace_collectors([collector])
