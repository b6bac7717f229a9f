"""Alignment of stored weights with stored features by name, through a reordered copy of the weights."""

import hashlib
from contextlib import suppress
from functools import partial

import msgspec

from privmm.chunks.format import get_chunk_shape, get_item_dtype, get_item_size
from privmm.chunks.manifests import Manifest, Matrix
from privmm.client.connection import Connection
from privmm.client.formats import get_row_order
from privmm.client.formats.alignment import is_counter
from privmm.client.formats.numeric_ids import is_id_column
from privmm.client.labels import Labels, read_labels
from privmm.client.transport import NotFoundError, create_path
from privmm.client.upload import MAX_BLOCK_BYTES, Upload
from privmm.errors import InvalidInputError
from privmm.metadata.records import LabelDigest
from privmm.protocol.api import JobSpecification


class Pairer:
    """Serves one submission, and aligns each matrix of weights once for each order of features."""

    def __init__(self, connection: Connection) -> None:
        self._connection = connection
        self._aligned_ids: dict[tuple[LabelDigest, str], str] = {}
        self._checked_pairs: set[tuple[LabelDigest, str]] = set()

    def specify_job(self, job_id: str, a: Matrix, b: Matrix) -> JobSpecification:
        features, weights = a.column_labels, b.row_labels
        if features is not None and weights is None and (features, b.id) not in self._checked_pairs:
            self._check_hidden_ids(a, b)
            self._checked_pairs.add((features, b.id))
        if features is None or weights is None or (features == weights and not features.has_duplicates):
            return JobSpecification(a.id, b.id, job_id)
        if (features, b.id) not in self._aligned_ids:
            self._aligned_ids[features, b.id] = self._align_weights(a, features, b)
        aligned_id = self._aligned_ids[features, b.id]
        return JobSpecification(a.id, aligned_id, job_id, match_by_position=aligned_id == b.id)

    def _check_hidden_ids(self, a: Matrix, b: Matrix) -> None:
        """Refuse to match by position if the first column of `b` holds the numeric feature names of `a`."""
        manifest, labels = self._read_manifest(b)
        names = self._read_manifest(a)[1].column_names if labels.may_hide_ids else None
        if not names or is_counter(names, [0]) or not any(map(str.isdecimal, names)):
            return
        transport = self._connection.transport
        read_column = partial(transport.chunks.read_region, manifest.chunks, (0, b.shape[0]), (0, 1))
        column = self._connection.run(transport.retry_transfer(read_column))[:, 0]
        if is_id_column(names, [str(value >> b.fractional_bits) for value in column.tolist()]):
            raise InvalidInputError(
                "the first column of the weights holds the features' column names, but was read as values. "
                "For the weights, set id_column=0 to match rows by name, or id_column=False to keep it"
            )

    def _align_weights(self, a: Matrix, features: LabelDigest, b: Matrix) -> str:
        # The name is a function of the pair, so that every client and every retry finds the same copy.
        name = "aligned-" + hashlib.sha256(f"{b.id}/{features.sha256}".encode()).hexdigest()
        if copy := self._find_matrix(name):
            return copy.id
        feature_names = self._read_manifest(a)[1].column_names
        manifest, labels = self._read_manifest(b)
        order = get_row_order(feature_names, labels.row_ids)
        if order is None:
            return b.id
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

    def _read_manifest(self, matrix: Matrix) -> tuple[Manifest, Labels]:
        connection = self._connection
        manifest = connection.request("GET", create_path("matrices", matrix.id, "manifest"), Manifest)
        connection.schedule(connection.transport.set_coordinators, manifest.coordinators)
        return manifest, connection.run(read_labels(connection.transport, manifest.row_label_chunks))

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
