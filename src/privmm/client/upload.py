"""A pipelined upload: the calling thread reads and converts while the event loop sends chunks."""

import asyncio
from collections import deque
from collections.abc import Callable, Collection, Iterator
from concurrent.futures import FIRST_COMPLETED, Future, wait
from typing import Any, Self

import msgspec

from privmm.chunks.format import IntegerMatrix
from privmm.chunks.labels import Labels
from privmm.chunks.manifests import (
    CommitRequest,
    Matrix,
    UploadReply,
    choose_chunk_shape,
    combine_statistics,
)
from privmm.chunks.transfer import ChunkReceipt
from privmm.client.connection import Connection
from privmm.client.formats import MatrixSource
from privmm.client.formats.names import DefaultNames, is_counter
from privmm.client.labels import compute_digest, write_labels
from privmm.client.progress import ProgressCallback
from privmm.client.residuals import MAX_RESIDUAL_COUNT, compute_residuals
from privmm.client.threads import SIGNAL_CHECK_PERIOD_S
from privmm.client.transport import create_path
from privmm.errors import ClusterUnavailableError
from privmm.protocol.api import (
    TEMPORARY_PARAMETER,
    UPLOAD_LIFETIME_S,
    UploadRequest,
    check_matrix_size,
    check_name,
)
from privmm.tolerance import Floats

MAX_BLOCK_BYTES = 256 << 20
MAX_ACTIVE_CHUNK_COUNT, MAX_PENDING_CHUNK_COUNT = 16, 128
"""The unconfirmed chunks, and all chunks since the oldest of those. So a slow one stops no other."""
RENEWAL_PERIOD_S = UPLOAD_LIFETIME_S / 60


class ChunkSender:
    """Sends chunks to an open upload, which may be another client's."""

    def __init__(self, connection: Connection, upload_id: str, value_bits: int, prefers_local: bool) -> None:
        """With `prefers_local`, a coordinator on this machine gets the first copy of each chunk."""
        self.id = upload_id
        self._connection, self._transport = connection, connection.transport
        self._value_bits, self._prefers_local = value_bits, prefers_local
        self._pending: deque[Future[ChunkReceipt]] = deque()
        self._receipts: list[ChunkReceipt] = []

    @property
    def stored_row_count(self) -> int:
        """The first row of the last confirmed chunk: all rows above it are stored."""
        return self._receipts[-1].chunk.rows[0] if self._receipts else 0

    def send_chunk(self, values: IntegerMatrix, row_start: int, column_start: int) -> None:
        """Start to send `values`, which must stay unchanged. Block while too many chunks are pending."""
        while self._pending and (len(self._pending) >= MAX_PENDING_CHUNK_COUNT or self._pending[0].done()):
            self._collect_receipt()
        while len(active := [item for item in self._pending if not item.done()]) >= MAX_ACTIVE_CHUNK_COUNT:
            wait(active, SIGNAL_CHECK_PERIOD_S, FIRST_COMPLETED)

        async def upload_chunk() -> ChunkReceipt:
            hosts = self._transport.list_local_hosts() if self._prefers_local else ()
            return await self._transport.chunks.upload_chunk(
                self.id, values, row_start, column_start, self._value_bits, hosts
            )

        self._pending.append(self._connection.start(self._transport.retry_transfer(upload_chunk)))

    def send_blocks(
        self, source: "UploadSource", is_selected: Callable[[int], bool] = lambda index: True
    ) -> Iterator[IntegerMatrix]:
        """Yield every row block of `source`, after starting to send it if its index `is_selected`."""
        row_count, column_count = 0, source.column_count
        height, width = choose_chunk_shape(source.row_count, column_count, source.value_bits, MAX_BLOCK_BYTES)
        for index, block in enumerate(source.iterate_blocks(height)):
            check_matrix_size((row_count + len(block), column_count), (height, width))
            for column in range(0, column_count, width) if is_selected(index) else ():
                self.send_chunk(block[:, column : column + width], row_count, column)
            row_count += len(block)
            yield block

    def wait_for_receipts(self) -> list[ChunkReceipt]:
        while self._pending:
            self._collect_receipt()
        return self._receipts

    def _collect_receipt(self) -> None:
        self._receipts.append(self._connection.wait(self._pending.popleft()))


class Upload(ChunkSender):
    """Leaving the context without `commit` abandons the chunks."""

    def __init__(
        self,
        connection: Connection,
        value_bits: int,
        name: str | None,
        overwrite: bool,
        prefers_local: bool = False,
        is_temporary: bool = False,
    ) -> None:
        super().__init__(connection, "", value_bits, prefers_local)
        self._commit_query = {TEMPORARY_PARAMETER: is_temporary or None}
        self._request = UploadRequest(None if name is None else check_name("name", name), overwrite)
        self._is_committed = False

    def __enter__(self) -> Self:
        self.id = self._connection.run(self._create())
        self._renewal = self._connection.start(self._renew_periodically())
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._renewal.cancel()
        for future in self._pending:
            future.cancel()
        if not self._is_committed:
            self._connection.try_delete([create_path("uploads", self.id)])

    def add_receipts(self, receipts: Collection[ChunkReceipt]) -> None:
        """Include the chunks that another client has sent."""
        self._receipts += receipts

    def commit(self, shape: tuple[int, int], labels: Labels, **fields: Any) -> Matrix:
        """Wait for every chunk, and create the matrix. `fields` are those of CommitRequest."""
        label_chunks = self._connection.run(write_labels(self._transport, self.id, labels))
        receipts = sorted(self.wait_for_receipts(), key=lambda item: (item.chunk.rows, item.chunk.columns))
        request = CommitRequest(
            name=self._request.name,
            overwrite=self._request.overwrite,
            shape=shape,
            value_bits=self._value_bits,
            chunks=tuple(receipt.chunk for receipt in receipts),
            statistics=combine_statistics(receipts),
            receipts=tuple(receipts),
            label_chunks=label_chunks,
            row_labels=compute_digest(labels.row_ids),
            # Equal digests prove a pair without a read of the labels, which must not skip this refusal.
            column_labels=None if labels.refusals.ambiguous_features else compute_digest(labels.column_names),
            **fields,
        )
        path = create_path("uploads", self.id, "commit")
        matrix = self._connection.request("POST", path, Matrix, request, self._commit_query)
        self._is_committed = True
        return matrix

    async def _create(self) -> str:
        reply: UploadReply = await self._transport.request(
            "POST", create_path("uploads"), UploadReply, self._request
        )
        self._transport.set_coordinators(reply.coordinators)
        return reply.matrix_id

    async def _renew_periodically(self) -> None:
        while True:
            await asyncio.sleep(RENEWAL_PERIOD_S)
            try:
                await self._transport.request("POST", create_path("uploads", self.id, "renew"), None)
                await self._transport.refresh_coordinators()
            except ClusterUnavailableError:
                continue


class UploadSource:
    """The blocks, labels and commit fields of one upload. A subclass derives them from `source`."""

    def __init__(self, source: MatrixSource) -> None:
        self.source = source
        self.row_count = source.row_count
        self.column_count = source.column_count
        self.value_bits = source.value_bits
        self.read_floats: Callable[[], Floats] | None = None
        """Reads a fixed-point input again, without rounding it."""

    def iterate_blocks(self, row_count: int) -> Iterator[IntegerMatrix]:
        return self.source.iterate_blocks(row_count)

    def get_labels(self) -> Labels:
        source = self.source
        names = None if source.refusals.undeclared_columns else source.column_names
        default_names = names if isinstance(names, DefaultNames) else None
        return Labels(
            row_ids=source.row_ids,
            row_id_name=source.row_id_name,
            column_names=names if default_names is None else None,
            has_default_index=source.has_default_index,
            has_default_column_names=default_names is not None,
            default_column_names=None if is_counter(default_names or (), [0]) else list(default_names or ()),
            refusals=source.refusals,
        )

    def get_fields(self) -> dict[str, Any]:
        """Return the fields of CommitRequest that describe the rounding, after the last block."""
        return {
            "fractional_bits": self.source.fractional_bits,
            "max_rounding_error": float(self.source.max_rounding_error),
            "underflow": self.source.converter.underflow,
        }


def upload_source(
    connection: Connection,
    source: UploadSource,
    report_progress: ProgressCallback = lambda completed_count, total_count: None,
    *,
    name: str | None = None,
    overwrite: bool = False,
    public: bool = False,
    ttl_s: float | None = None,
    prefers_local: bool = False,
    is_temporary: bool = False,
    check_source: Callable[[], None] = lambda: None,
) -> Matrix:
    """`check_source` is called after the last read, and prevents the commit if it raises."""
    column_count = source.column_count
    # Refuse an oversized matrix before its upload is opened.
    choose_chunk_shape(source.row_count, column_count, source.value_bits, MAX_BLOCK_BYTES)
    with Upload(connection, source.value_bits, name, overwrite, prefers_local, is_temporary) as upload:
        row_count, first_blocks = 0, []
        for block in upload.send_blocks(source):
            row_count += len(block)
            if source.read_floats and row_count * column_count <= MAX_RESIDUAL_COUNT:
                first_blocks.append(block)
            report_progress(upload.stored_row_count, source.row_count)
        labels, fields = source.get_labels(), source.get_fields()
        if (
            source.read_floats
            and fields["max_rounding_error"]
            and row_count * column_count <= MAX_RESIDUAL_COUNT
        ):
            residuals = compute_residuals(first_blocks, fields["fractional_bits"], source.read_floats)
            labels = msgspec.structs.replace(labels, residuals=residuals)
        check_source()
        shape = (row_count, column_count)
        matrix = upload.commit(shape, labels, public=public, ttl_s=ttl_s, **fields)
    report_progress(row_count, row_count)
    return matrix
