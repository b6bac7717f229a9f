"""Alignment of stored weights with stored features by name, through a reordered copy of the weights."""

import hashlib
from contextlib import suppress
from functools import partial

import msgspec
import numpy as np
from numpy.typing import NDArray

from privmm.chunks.format import get_chunk_shape, get_item_dtype, get_item_size
from privmm.chunks.manifests import Manifest, Matrix
from privmm.client.connection import Connection
from privmm.client.formats import get_row_order
from privmm.client.hidden_labels import Operand, check_hidden_labels
from privmm.client.labels import Labels, compute_digest, read_labels
from privmm.client.transport import NotFoundError, create_path
from privmm.client.upload import MAX_BLOCK_BYTES, Upload
from privmm.errors import InvalidInputError
from privmm.metadata.records import LabelDigest
from privmm.protocol.api import JobSpecification


class Pairer:
    """Serves one submission, and aligns each matrix of weights once for each order of features."""

    def __init__(self, connection: Connection) -> None:
        self._connection = connection
        self._aligned_ids: dict[tuple[LabelDigest | str, str], str] = {}
        self._manifests: dict[str, tuple[Manifest, Labels]] = {}

    def specify_job(self, job_id: str, a: Matrix, b: Matrix) -> JobSpecification:
        features, weights = a.column_labels, b.row_labels
        is_unlabelled = features is None and weights is None and b.column_labels is None
        is_aligned = features and features == weights and not (features.has_duplicates or features.is_counter)
        if is_unlabelled or is_aligned:
            return JobSpecification(a.id, b.id, job_id)
        key = (features or a.id, b.id)
        if key not in self._aligned_ids:
            self._aligned_ids[key] = self._align_weights(a, b)
        aligned_id = self._aligned_ids[key]
        is_positional = aligned_id == b.id and None not in (features, weights) and features != weights
        return JobSpecification(a.id, aligned_id, job_id, match_by_position=is_positional)

    def create_operand(self, matrix: Matrix) -> Operand:
        transport, (manifest, labels) = self._connection.transport, self._read_manifest(matrix)
        resolution = 2.0**-matrix.fractional_bits

        def read_values(row_count: int, column_count: int) -> NDArray[np.float64]:
            read = partial(transport.chunks.read_region, manifest.chunks, (0, row_count), (0, column_count))
            return self._connection.run(transport.retry_transfer(read)).astype(np.float64) * resolution

        return Operand(labels, matrix.shape, read_values, resolution)

    def _align_weights(self, a: Matrix, b: Matrix) -> str:
        """Return the ID of `b`, or of its copy in the order of the features."""
        feature_names = self._read_labels(a).column_names
        if (
            feature_names is None
            and b.row_labels is not None
            and self._read_labels(a).has_default_column_names
        ):
            feature_names = list(map(str, range(a.shape[1])))
        order = get_row_order(feature_names, self._read_labels(b).row_ids) if feature_names else None
        if order is None:
            check_hidden_labels(self.create_operand(a), self.create_operand(b))
            return b.id
        # The name is a function of the pair, so that every client and every retry finds the same copy.
        digest = compute_digest(feature_names)
        name = "aligned-" + hashlib.sha256(f"{b.id}/{digest and digest.sha256}".encode()).hexdigest()
        if copy := self._find_matrix(name):
            return copy.id
        manifest, labels = self._read_manifest(b)
        try:
            labels = msgspec.structs.replace(labels, row_ids=feature_names)
            return self._copy_rows(b, manifest, order, labels, name).id
        except InvalidInputError:
            if copy := self._find_matrix(name):
                return copy.id
            raise

    def _find_matrix(self, name: str) -> Matrix | None:
        with suppress(NotFoundError):
            return self._connection.request("GET", create_path("matrices", name), Matrix)
        return None

    def _read_labels(self, matrix: Matrix) -> Labels:
        return self._read_manifest(matrix)[1]

    def _read_manifest(self, matrix: Matrix) -> tuple[Manifest, Labels]:
        if matrix.id not in self._manifests:
            connection = self._connection
            manifest = connection.request("GET", create_path("matrices", matrix.id, "manifest"), Manifest)
            connection.schedule(connection.transport.set_coordinators, manifest.coordinators)
            labels = connection.run(read_labels(connection.transport, manifest.row_label_chunks))
            self._manifests[matrix.id] = manifest, labels
        return self._manifests[matrix.id]

    def _copy_rows(
        self, b: Matrix, manifest: Manifest, order: list[int], labels: Labels, name: str
    ) -> Matrix:
        """Reorder one range of columns at a time, which bounds memory."""
        transport, (row_count, column_count) = self._connection.transport, b.shape
        item_size = get_item_size(b.value_bits)
        max_width = max(1, MAX_BLOCK_BYTES // (row_count * get_item_dtype(item_size).itemsize))
        height, width = get_chunk_shape(min(column_count, max_width), item_size, row_count)
        band_width = max_width - max_width % width
        with Upload(self._connection, b.value_bits, name, overwrite=False) as upload:
            for band_start in range(0, column_count, band_width):
                columns = (band_start, min(band_start + band_width, column_count))
                read_band = partial(transport.chunks.read_region, manifest.chunks, (0, row_count), columns)
                band = self._connection.run(transport.retry_transfer(read_band))
                for row in range(0, row_count, height):
                    for column in range(0, band.shape[1], width):
                        values = band[order[row : row + height], column : column + width]
                        upload.send_chunk(values, row, band_start + column)
            return upload.commit(
                b.shape,
                labels,
                fractional_bits=b.fractional_bits,
                max_rounding_error=b.max_rounding_error,
                public=b.public,
                source_id=b.id,
            )
