"""Alignment of stored weights with stored features by name, through a reordered copy of the weights."""

import hashlib
from contextlib import suppress
from functools import cache, partial

import msgspec
import numpy as np

from privmm.chunks.format import get_chunk_shape, get_item_dtype, get_item_size
from privmm.chunks.manifests import Manifest, Matrix
from privmm.client.connection import Connection
from privmm.client.coordinate_matching import resolve_row_ids
from privmm.client.formats.names import is_counter
from privmm.client.labels import Labels, compute_digest, read_labels
from privmm.client.matching import get_feature_names, get_row_order
from privmm.client.transport import NotFoundError, create_path
from privmm.client.upload import MAX_BLOCK_BYTES, Upload
from privmm.errors import InvalidInputError
from privmm.metadata.records import LabelDigest
from privmm.protocol.api import JobSpecification, check_inner_dimension


def read_manifest(connection: Connection, matrix_id: str) -> tuple[Manifest, Labels]:
    manifest = connection.request("GET", create_path("matrices", matrix_id, "manifest"), Manifest)
    connection.schedule(connection.transport.set_coordinators, manifest.coordinators)
    return manifest, connection.run(read_labels(connection.transport, manifest.row_label_chunks))


class Pairer:
    """Serves one submission, and aligns each matrix of weights once for each order of features."""

    def __init__(self, connection: Connection, match_by_position: bool) -> None:
        self._connection, self._match_by_position = connection, match_by_position
        self._aligned_ids: dict[tuple[LabelDigest | str, bytes | None, str], str] = {}
        self._read_manifest = cache(partial(read_manifest, connection))
        self._get_coordinates_digest = cache(self._read_coordinates_digest)

    def specify_job(self, job_id: str, a: Matrix, b: Matrix) -> JobSpecification:
        features, weights = a.column_labels, b.row_labels
        is_unnamed = weights is None or weights.is_counter
        may_hide_ids = is_unnamed and b.column_labels and self._read_manifest(b.id)[1].has_id_like_column
        is_aligned = features == weights and not (features and features.has_duplicates) and not may_hide_ids
        if is_aligned and not (features and features.is_counter):
            return JobSpecification(a.id, b.id, job_id)
        key = (features or a.id, self._get_coordinates_digest(a.id) if features and weights else None, b.id)
        if key not in self._aligned_ids:
            self._aligned_ids[key] = self._align_weights(a, b)
        return JobSpecification(a.id, self._aligned_ids[key], job_id, self._match_by_position)

    def _read_coordinates_digest(self, matrix_id: str) -> bytes:
        """Cohorts with the same names may differ in their other coordinates. Their row IDs are not cached."""
        coordinates = read_manifest(self._connection, matrix_id)[1].column_coordinates
        return hashlib.sha256(msgspec.msgpack.encode(coordinates)).digest()

    def _align_weights(self, a: Matrix, b: Matrix) -> str:
        """Return the ID of `b`, or of its copy with the order and the names of the features."""
        (_, features), (manifest, labels) = self._read_manifest(a.id), self._read_manifest(b.id)
        stored_ids, labels = labels.row_ids, resolve_row_ids(features, labels, a.shape[1])
        order = get_row_order(features, labels, a.shape[1], self._match_by_position)
        check_inner_dimension(a.shape[1], b.shape[0])
        positions = list(range(b.shape[0]))
        if a.column_labels is None:  # The server compares the stored row IDs with default names.
            is_accepted = (
                labels.row_ids == stored_ids
                or is_counter(stored_ids or [])
                or not any(map(str.isdecimal, stored_ids or []))
            )
        else:
            is_accepted = b.row_labels in (None, a.column_labels)
        if order in (None, positions) and is_accepted:
            return b.id
        feature_names = get_feature_names(features, a.shape[1])
        # The name is a function of the pair, so that every client and every retry finds the same copy.
        digest = compute_digest(feature_names)
        key = f"{b.id}/{digest and digest.sha256}" + ("" if labels.row_ids == stored_ids else f"/{order}")
        name = "aligned-" + hashlib.sha256(key.encode()).hexdigest()
        if copy := self._find_matrix(name):
            return copy.id
        try:
            labels = msgspec.structs.replace(labels, row_ids=feature_names, row_coordinates=None)
            return self._copy_rows(b, manifest, order or positions, labels, name).id
        except InvalidInputError:
            if copy := self._find_matrix(name):
                return copy.id
            raise

    def _find_matrix(self, name: str) -> Matrix | None:
        with suppress(NotFoundError):
            return self._connection.request("GET", create_path("matrices", name), Matrix)
        return None

    def _copy_rows(
        self, b: Matrix, manifest: Manifest, order: list[int], labels: Labels, name: str
    ) -> Matrix:
        """Reorder one range of columns at a time, which bounds memory."""
        transport, (row_count, column_count) = self._connection.transport, b.shape
        item_size = get_item_size(b.value_bits)
        max_width = max(1, MAX_BLOCK_BYTES // (row_count * get_item_dtype(item_size).itemsize))
        height, width = get_chunk_shape(min(column_count, max_width), item_size, row_count)
        band_width = max_width - max_width % width
        if labels.residuals is not None:
            residuals = np.frombuffer(labels.residuals, np.int8).reshape(b.shape)[order]
            labels = msgspec.structs.replace(labels, residuals=residuals.tobytes())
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
