"""How a test worker behaves."""

import dataclasses
import typing
from pathlib import Path
from typing import Literal

import msgspec

from privmm.errors import InvalidInputError
from privmm.paths import parse_local_path
from privmm.protocol.specs import WorkerStatus

STALL_FACTOR = 10
Behavior = Literal[
    "honest",
    "random",
    "single_entry",
    "late",
    "replay",
    "malformed",
    "silent",
    "stall",
    "coordinated",
    "misreport",
    "hoard",
    "withhold",
    "refetch",
]
PeerBehavior = Literal["bad_dealer", "bad_collector", "silent_peer", "false_accuser", "staggered"]
BEHAVIORS = (*typing.get_args(Behavior), *typing.get_args(PeerBehavior))


@dataclasses.dataclass(frozen=True)
class WorkerProfile:
    macs_per_second: float | None = None
    """A task takes at least rows x inner x columns / this, however many primes it has."""
    link_bytes_per_second: float | None = None
    """Caps the worker's link, each way, for coordinators and peers together."""
    behavior: Behavior | PeerBehavior = "honest"
    """docs/scheduling.md describes each."""
    share_log_directory: Path | str | None = None
    """Receives one .npz file for each prime of each share tile, and `<point>.peers`. See `load_peer_log`."""
    trace_directory: Path | str | None = None
    """Receives `<point>.trace`, with a line for each grant, task and wrong piece. See `load_trace`."""

    def __post_init__(self) -> None:
        if self.behavior not in BEHAVIORS:
            raise InvalidInputError(f"behavior {self.behavior!r} is not one of {BEHAVIORS}")
        for name in ("macs_per_second", "link_bytes_per_second"):
            rate = getattr(self, name)
            if rate is not None and not rate > 0:
                raise InvalidInputError(f"{name} must be positive or None, not {rate}")


def falsify_status(status: WorkerStatus, point: int) -> WorkerStatus:
    """Return what a worker with the behavior `misreport` says of itself."""
    speeds = (1e15, 1.0) if point % 2 else (1.0, 1e15)
    return WorkerStatus(
        status.memory_bytes, status.disk_bytes, 1 + 999 * (point % 3), *speeds, cpu_s_per_byte=1 / speeds[0]
    )


def save_profile(path: Path, profile: WorkerProfile) -> None:
    for name in ("share_log_directory", "trace_directory"):
        if (directory := getattr(profile, name)) is not None:
            changes: dict[str, typing.Any] = {name: str(parse_local_path(directory).absolute())}
            profile = dataclasses.replace(profile, **changes)
    temporary_path = path.with_suffix(".tmp")
    temporary_path.write_bytes(msgspec.json.encode(profile, enc_hook=float))
    temporary_path.replace(path)


def load_profile(path: Path) -> WorkerProfile:
    return WorkerProfile(**msgspec.json.decode(path.read_bytes()))


class TraceEvent(typing.NamedTuple):
    kind: str
    """`grant`, `task` or `lie`."""
    started_at: float
    finished_at: float
    """Both are values of time.monotonic(), which the processes of one machine share."""


def load_trace(directory: Path) -> dict[int, list[TraceEvent]]:
    """Return the events of each worker, by its point."""
    decoder = msgspec.json.Decoder(TraceEvent)
    return {int(path.stem): decoder.decode_lines(path.read_bytes()) for path in directory.glob("*.trace")}
