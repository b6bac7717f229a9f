"""The traffic of a job or a process."""

from collections.abc import Iterable

import msgspec
from msgspec.structs import astuple


class Counters(msgspec.Struct):
    sent_bytes: int = 0
    received_bytes: int = 0
    accepted_piece_count: int = 0
    rejected_piece_count: int = 0
    peer_bytes: int = 0
    """The subshares and the parts of pieces that workers have sent each other."""

    def add(self, other: "Counters") -> None:
        for name in self.__struct_fields__:
            setattr(self, name, getattr(self, name) + getattr(other, name))


def sum_counters(parts: Iterable[Counters | None]) -> Counters:
    total = Counters()
    for part in filter(None, parts):
        total.add(part)
    return total


def merge_counters(first: Counters, second: Counters | None) -> Counters:
    """Return the larger value of each field, for two readings of the same counters."""
    return Counters(*map(max, astuple(first), astuple(second or first)))


def subtract_counters(total: Counters, part: Counters) -> Counters:
    """Return the difference in each field, or 0 if `part` is larger."""
    return Counters(*(max(0, a - b) for a, b in zip(astuple(total), astuple(part), strict=True)))
