"""The product of a pack, split into a job for each of its models.

Each of those jobs is converted, checked against the tolerance and saved by the code of any other job.
"""

import functools
import os
from collections.abc import Generator
from contextlib import closing
from typing import IO, Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from privmm.chunks.labels import Labels
from privmm.chunks.manifests import Manifest
from privmm.chunks.scales import BOUND_DTYPE, EXPONENT_DTYPE, Scales
from privmm.client.batch.consumer_job import ConsumerJob
from privmm.client.formats.source import READ_SIZE_BYTES, regroup_rows
from privmm.client.job import Job
from privmm.protocol.api import JobStatus

_TILE_ROW_COUNT = 128
"""A transposition is several times faster in tiles that fit the cache."""
_ITEM_BYTES = 8


def _count_block_rows(column_count: int) -> int:
    """Each block costs every model a few calls, so blocks are as tall as memory allows."""
    return READ_SIZE_BYTES // (_ITEM_BYTES * column_count)


class PackScores:
    """Reads the whole product of `job` into `file`, with each block's columns one after another."""

    def __init__(self, job: Job, file: IO[bytes]) -> None:
        self.job, self._file = job, file
        self.manifest = job._wait_for_manifest(None)
        self.get_labels = functools.cache(functools.partial(job._read_labels, self.manifest))
        self.get_scales = functools.cache(functools.partial(job._read_scales, self.manifest))
        self.max_magnitudes = np.zeros(job.shape[1], np.int64)
        self._block_heights: list[int] = []
        with closing(job._iterate_blocks(self.manifest)) as blocks:
            for block in regroup_rows(blocks, _count_block_rows(job.shape[1])):
                columns = np.empty(block.shape[::-1], np.int64)
                for row in range(0, len(block), _TILE_ROW_COUNT):
                    tile = block[row : row + _TILE_ROW_COUNT]
                    columns[:, row : row + _TILE_ROW_COUNT] = tile.T
                    np.maximum(self.max_magnitudes, np.abs(tile).max(axis=0), out=self.max_magnitudes)
                file.write(columns.data)
                self._block_heights.append(len(block))
        file.flush()

    def iterate_columns(self, columns: slice) -> Generator[NDArray[np.int64], None, None]:
        """Thread-safe."""
        first_row = 0
        for height in self._block_heights:
            offset = _ITEM_BYTES * (first_row * self.job.shape[1] + height * columns.start)
            data = os.pread(
                self._file.fileno(), _ITEM_BYTES * height * (columns.stop - columns.start), offset
            )
            yield np.frombuffer(data, np.int64).reshape(-1, height).T.copy()
            first_row += height


class PackedJob(ConsumerJob):
    """One model's columns. Its ID and its status are those of the pack's job."""

    def __init__(self, scores: PackScores, columns: slice, column_names: list[str] | None) -> None:
        job, magnitude = scores.job, int(scores.max_magnitudes[columns].max())
        info = msgspec.structs.replace(
            job._submitted_info,
            shape=(*job.info.shape[:2], columns.stop - columns.start),
            # The coordinator's bound is that of the pack's largest model.
            conversion_error=magnitude * 2.0**-53 if magnitude >= 2**53 else 0.0,
        )
        super().__init__(job._connection, info, job._owner)
        self._scores, self._columns, self._column_names = scores, columns, column_names

    def __eq__(self, other: object) -> bool:
        return self is other

    __hash__ = object.__hash__

    def get_status(self) -> JobStatus:
        with self._record_error():
            return msgspec.structs.replace(self._scores.job.get_status(), error_bound=self.info.error_bound)

    def _wait_for_manifest(self, timeout: float | None) -> Manifest:
        return self._scores.manifest

    def _iterate_blocks(
        self, manifest: Manifest, first_row: int = 0
    ) -> Generator[NDArray[np.int64], None, None]:
        yield from regroup_rows(self._scores.iterate_columns(self._columns), _count_block_rows(self.shape[1]))

    def _read_labels(self, manifest: Manifest) -> Labels:
        return msgspec.structs.replace(self._scores.get_labels(), column_names=self._column_names)

    def _read_scales(self, manifest: Manifest) -> tuple[Scales, Scales]:
        rows, columns = self._scores.get_scales()

        def select_columns(data: bytes | None, dtype: np.dtype[Any]) -> bytes | None:
            return data and np.frombuffer(data, dtype)[self._columns].tobytes()

        return rows, msgspec.structs.replace(
            columns,
            exponents=select_columns(columns.exponents, EXPONENT_DTYPE),
            error_bounds=select_columns(columns.error_bounds, BOUND_DTYPE),
        )
