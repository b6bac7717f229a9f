"""The pieces of one open stripe."""

import asyncio
from collections import deque
from collections.abc import Callable

from privmm.coding.decoding import allocate_pieces
from privmm.coding.sharing import Sharing
from privmm.coding.verification import StripeVerifier
from privmm.field.packing import unpack_residues
from privmm.field.primes import get_packed_size
from privmm.metadata.records import Counters
from privmm.protocol.identity import Identity


class OpenStripe:
    """Checks each piece as soon as the verifier exists, and holds the first R that pass."""

    def __init__(self, job_id: str, a: Sharing, b: Sharing, counters: Counters) -> None:
        self.job_id = job_id
        self.counters = counters
        self.pieces = allocate_pieces(a, b)
        self.piece_size_bytes = a.code.prime_count * get_packed_size(a.block_width * b.block_width)
        self.senders: dict[int, Identity] = {}
        """By index into `pieces`."""
        self.has_piece = asyncio.Event()
        self.is_complete = asyncio.Event()
        self.on_verdict: Callable[[Identity, str | None], None] = lambda sender, fault: None
        """Gets each piece's sender, and its fault or None."""
        self._piece_shape = (a.code.prime_count, a.block_width, b.block_width)
        self._waiting: deque[tuple[Identity, memoryview]] = deque()
        """Pieces beyond R that came before the verifier: at most one a point."""
        self._free_indexes = list(range(a.code.recovery_threshold))
        self._unchecked_indexes: list[int] = []
        self._verifier: StripeVerifier | None = None

    def get_points(self) -> list[int]:
        return [self.senders[index].point for index in range(len(self.senders))]

    def add_piece(self, sender: Identity, payload: memoryview) -> None:
        self._waiting.append((sender, payload))
        self.has_piece.set()
        self._check_pieces()

    def set_verifier(self, verifier: StripeVerifier) -> None:
        self._verifier = verifier
        self._check_pieces()

    def check_piece(self, verifier: StripeVerifier, index: int) -> bool:
        return verifier.check_piece(
            self.senders[index].point, self.pieces[:, index].reshape(self._piece_shape)
        )

    def _check_pieces(self) -> None:
        while self._unpack_piece() or self._check_next_piece():
            pass
        if not self._free_indexes and not self._unchecked_indexes:
            self.is_complete.set()

    def _unpack_piece(self) -> bool:
        """Move a waiting piece into `pieces`, so that its payload is freed. Return False if none can be."""
        if not (self._waiting and self._free_indexes):
            return False
        sender, payload = self._waiting.popleft()
        if unpack_residues(payload, self.pieces[:, self._free_indexes[-1]]):
            self.senders[self._free_indexes[-1]] = sender
            self._unchecked_indexes.append(self._free_indexes.pop())
        else:
            self.on_verdict(sender, "holds a residue that is out of range")
        return True

    def _check_next_piece(self) -> bool:
        if not (self._verifier and self._unchecked_indexes):
            return False
        index = self._unchecked_indexes.pop()
        if self.check_piece(self._verifier, index):
            self.on_verdict(self.senders[index], None)
        else:
            self._free_indexes.append(index)
            self.on_verdict(self.senders.pop(index), "fails Freivalds' test")
        return True
