"""The pieces of one open cell."""

import asyncio
from collections.abc import Callable
from typing import NamedTuple

from privmm.coding.verification import StripeVerifier
from privmm.field.primes import Buffer
from privmm.protocol.identity import Identity
from privmm.protocol.specs import Run


class ReceivedPiece(NamedTuple):
    worker_key: str
    sender: Identity
    data: Buffer


class CellPieces:
    """Checks each piece as soon as the verifier exists, and holds R that pass, at distinct points."""

    def __init__(self, run: Run, size_class: int, recovery_threshold: int, piece_size_bytes: int) -> None:
        self.run, self.size_class, self.piece_size_bytes = run, size_class, piece_size_bytes
        self._recovery_threshold = recovery_threshold
        self._verifier: StripeVerifier | None = None
        self.unchecked: dict[str, ReceivedPiece] = {}
        """By the sender's name."""
        self.accepted: dict[int, ReceivedPiece] = {}
        """By point."""
        self.has_piece, self.is_complete = asyncio.Event(), asyncio.Event()
        self.on_verdict: Callable[[ReceivedPiece, bool | None], None] = lambda piece, is_valid: None
        """Gets None for a second piece at one point, which is not tested."""

    def add_piece(self, piece: ReceivedPiece) -> None:
        if replaced := self.unchecked.get(piece.sender.name):
            self.on_verdict(replaced, None)
        self.unchecked[piece.sender.name] = piece
        self.has_piece.set()
        self._check_pieces()

    def set_verifier(self, verifier: StripeVerifier) -> None:
        self._verifier = verifier
        self._check_pieces()

    def _check_pieces(self) -> None:
        while self._verifier and self.unchecked:
            piece = self.unchecked.pop(next(iter(self.unchecked)))
            point = piece.sender.point
            is_valid = (
                None if point in self.accepted else self._verifier.check_packed_piece(point, piece.data)
            )
            if is_valid and not self.is_complete.is_set():
                self.accepted[point] = piece
                if len(self.accepted) == self._recovery_threshold:
                    self.is_complete.set()
            elif is_valid:
                is_valid = None
            self.on_verdict(piece, is_valid)
