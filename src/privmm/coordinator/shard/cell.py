"""The pieces of one open cell."""

import asyncio
from collections.abc import Callable
from typing import NamedTuple

from privmm.coding.verification import StripeVerifier
from privmm.field.primes import Buffer, Bytes
from privmm.protocol.identity import Identity
from privmm.protocol.specs import Run


class ReceivedPiece(NamedTuple):
    worker_key: str
    sender: Identity
    data: Buffer | None
    """None if collectors hold the piece, which is then untested."""


class CellPieces:
    """Checks each piece as soon as the verifier exists, and holds R that pass, at distinct points."""

    def __init__(self, run: Run, size_class: int, recovery_threshold: int, piece_size_bytes: int) -> None:
        self.run, self.size_class, self.piece_size_bytes = run, size_class, piece_size_bytes
        self._recovery_threshold = recovery_threshold
        self.verifier: StripeVerifier | None = None
        self.unchecked: dict[str, ReceivedPiece] = {}
        """By the sender's name."""
        self.accepted: dict[int, ReceivedPiece] = {}
        """By point."""
        self.has_piece, self.is_complete = asyncio.Event(), asyncio.Event()
        self.on_verdict: Callable[[ReceivedPiece, bool | None], None] = lambda piece, is_valid: None
        """Gets None for a second piece at one point, which is not tested."""
        self.on_complete: Callable[[], object] = self.is_complete.set
        self.on_full: Callable[[], object] = self.on_complete
        """Called whenever the cell has R pieces and its verifier. A collected cell then needs its results."""
        self.blocks: Bytes | None = None
        """Of a collected cell: the product's blocks, once they have passed their test."""

    @property
    def is_full(self) -> bool:
        return len(self.accepted) == self._recovery_threshold

    def list_direct_pieces(self) -> dict[int, Buffer]:
        return {point: piece.data for point, piece in self.accepted.items() if piece.data is not None}

    def add_piece(self, piece: ReceivedPiece) -> None:
        if replaced := self.unchecked.get(piece.sender.name):
            self.on_verdict(replaced, None)
        self.unchecked[piece.sender.name] = piece
        self.has_piece.set()
        self._check_pieces()

    def set_verifier(self, verifier: StripeVerifier) -> None:
        self.verifier = verifier
        if self.is_full:
            self.on_full()
        self._check_pieces()

    def accept_piece(self, piece: ReceivedPiece) -> None:
        """Add a piece that has passed its test, or that collectors hold."""
        self.has_piece.set()
        is_needed = not self.is_full and piece.sender.point not in self.accepted
        if is_needed:
            self.accepted[piece.sender.point] = piece
        self.on_verdict(piece, is_needed or None)
        if is_needed and self.is_full and self.verifier:
            self.on_full()

    def _check_pieces(self) -> None:
        while self.verifier and self.unchecked:
            piece = self.unchecked.pop(next(iter(self.unchecked)))
            if piece.sender.point in self.accepted or piece.data is None:
                self.on_verdict(piece, None)
            elif self.verifier.check_packed_piece(piece.sender.point, piece.data):
                self.accept_piece(piece)
            else:
                self.on_verdict(piece, False)
