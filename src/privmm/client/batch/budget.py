"""The bound on the products that a batch has submitted and not yet deleted from the cluster."""

import contextlib
import threading
from collections.abc import Iterable, Iterator, Sequence

from privmm.protocol.api import MAX_UNFINISHED_JOB_COUNT
from privmm.protocol.operations_api import ClusterStatus

MAX_HELD_JOB_COUNT = MAX_UNFINISHED_JOB_COUNT // 4
_FREE_DISK_FRACTION = 0.5


def get_result_size(shape: tuple[int, int]) -> int:
    """Return an upper bound on the bytes of one copy of a product."""
    return 8 * shape[0] * shape[1]


def choose_result_limit(status: ClusterStatus, input_bytes: int) -> int:
    """Return half of what the cluster can still store beside `input_bytes` of inputs."""
    coordinators = [info for info in status.coordinators if info.is_reachable and not info.is_retiring]
    # Coordinators on one host may share a disk. Chunks are spread evenly, so the fullest disk is the limit.
    host_count = len({info.endpoint.host for info in coordinators})
    free_bytes = host_count * min((info.disk_free_bytes for info in coordinators), default=0)
    copy_count = 2 if len(status.coordinators) > 1 else 1
    return max(0, int(_FREE_DISK_FRACTION * (free_bytes / copy_count - input_bytes)))


class ResultBudget:
    """Thread-safe. A product above `limit_bytes` is admitted alone."""

    def __init__(self, limit_bytes: int) -> None:
        self._limit_bytes = limit_bytes
        self._held_bytes = self._held_count = 0
        self._error: BaseException | None = None
        self._condition = threading.Condition()

    def reserve(self, sweeps: Iterable[Sequence[int]]) -> int:
        """Wait for room, reserve as many products as fit in order, and return their count.

        A sweep holds the sizes of one left factor's products. It is reserved whole if two of them fit, so
        that one can run while the other is delivered. A larger one is reserved product by product.
        """
        count = 0
        with self._condition:
            for sweep in sweeps:
                is_whole = 2 * sum(sweep) <= self._limit_bytes and 2 * len(sweep) <= MAX_HELD_JOB_COUNT
                for sizes_bytes in [sweep] if is_whole else ([size_bytes] for size_bytes in sweep):
                    while not (count or self._error or self._has_room(sizes_bytes)):
                        self._condition.wait()
                    self.raise_if_aborted()
                    if not self._has_room(sizes_bytes):
                        return count
                    self._held_bytes += sum(sizes_bytes)
                    self._held_count += len(sizes_bytes)
                    count += len(sizes_bytes)
        return count

    def add_existing(self, size_bytes: int) -> None:
        """Count a product whether or not it fits."""
        with self._condition:
            self._held_bytes += size_bytes
            self._held_count += 1

    def release(self, size_bytes: int) -> None:
        with self._condition:
            self._held_bytes -= size_bytes
            self._held_count -= 1
            self._condition.notify_all()

    def abort(self, error: BaseException) -> None:
        """Make `reserve` raise the first error, because reserved space may never be released."""
        with self._condition:
            self._error = self._error or error
            self._condition.notify_all()

    def raise_if_aborted(self) -> None:
        if self._error is not None:
            raise self._error

    @contextlib.contextmanager
    def abort_on_error(self) -> Iterator[None]:
        try:
            yield
        except BaseException as error:
            self.abort(error)
            raise

    def _has_room(self, sizes_bytes: Sequence[int]) -> bool:
        fits = self._held_bytes + sum(sizes_bytes) <= self._limit_bytes
        return (fits and self._held_count + len(sizes_bytes) <= MAX_HELD_JOB_COUNT) or self._held_count == 0
