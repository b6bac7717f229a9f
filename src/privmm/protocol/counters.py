"""The traffic of a job or a process."""

from collections.abc import Iterable

import msgspec


class Counters(msgspec.Struct):
    sent_bytes: int = 0
    received_bytes: int = 0
    accepted_piece_count: int = 0
    rejected_piece_count: int = 0

    def add(self, other: "Counters") -> None:
        for name in self.__struct_fields__:
            setattr(self, name, getattr(self, name) + getattr(other, name))


def sum_counters(parts: Iterable[Counters | None]) -> Counters:
    total = Counters()
    for part in filter(None, parts):
        total.add(part)
    return total
