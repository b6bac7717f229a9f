"""The base of the jobs that a `consumer` gets."""

import contextlib
from collections.abc import Generator, Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from privmm.chunks.labels import Labels
from privmm.chunks.manifests import Manifest
from privmm.client.batch.streamed_job import RepeatedReadError
from privmm.client.job import Job


class ConsumerJob(Job):
    """An error of the product fails only that product, and one of the consumer's own code ends the batch."""

    product_error: Exception | None = None
    """The last error that reading the product raised."""

    def result(self, timeout: float | None = None, *, as_float: bool = False) -> NDArray[Any]:
        blocks = list(self.iterate_blocks(timeout, as_float=as_float))
        return np.concatenate(blocks) if blocks else np.empty(self.shape, float if as_float else np.int64)

    @contextlib.contextmanager
    def _record_error(self) -> Iterator[None]:
        try:
            yield
        except RepeatedReadError:
            raise
        except Exception as error:
            self.product_error = error
            raise

    def _read_declared_labels(self, manifest: Manifest) -> Labels:
        with self._record_error():
            return super()._read_declared_labels(manifest)

    def _iterate_scores(self, *arguments: Any, **options: Any) -> Generator[NDArray[Any], None, None]:
        with self._record_error():
            yield from super()._iterate_scores(*arguments, **options)

    def _convert_blocks(self, *arguments: Any, **options: Any) -> Generator[NDArray[Any], None, None]:
        with self._record_error():
            yield from super()._convert_blocks(*arguments, **options)
