"""Checks the claims of a commit request. Exactness rests on value_bits and the statistics."""

from collections.abc import Sequence

import msgspec

from privmm.chunks.concurrency import map_concurrently, run_computation
from privmm.chunks.format import MAX_FRAME_BYTES, get_frame_size, get_item_size, get_owner_id, is_chunk_id
from privmm.chunks.manifests import CommitRequest, check_grid, combine_statistics
from privmm.chunks.statistics import ChunkReceipt, compute_chunk_id, compute_magnitude_bounds
from privmm.chunks.transfer import ChunkTransfer
from privmm.errors import InvalidInputError
from privmm.metadata.records import Chunk, ValueStatistics
from privmm.protocol.api import MAX_DIMENSION, MAX_MANIFEST_BYTES

CONCURRENT_READ_COUNT = 4


def check_manifest(matrix_id: str, body: CommitRequest) -> None:
    check_grid(body.shape, body.chunks)
    chunks = body.chunks + body.label_chunks
    for chunk in chunks:
        if not (is_chunk_id(chunk.id) and get_owner_id(chunk.id) == matrix_id and chunk.holders):
            raise InvalidInputError(f"every chunk must come from a receipt of upload {matrix_id}")
        is_in_range = all(0 <= index <= MAX_DIMENSION for index in chunk.rows + chunk.columns)
        if not (is_in_range and 1 <= chunk.item_size <= 8 and get_frame_size(chunk) <= MAX_FRAME_BYTES):
            raise InvalidInputError(f"chunk {chunk.id} has an invalid range or item_size")
    if len({chunk.id for chunk in chunks}) < len(chunks):
        raise InvalidInputError("a chunk must appear only once in chunks and label_chunks")
    if any(chunk.item_size != (item_size := get_item_size(body.value_bits)) for chunk in body.chunks):
        raise InvalidInputError(f"with value_bits={body.value_bits}, every item_size must be {item_size}")
    if len(msgspec.msgpack.encode(msgspec.structs.replace(body, receipts=()))) > MAX_MANIFEST_BYTES:
        raise InvalidInputError(f"the manifest exceeds {MAX_MANIFEST_BYTES} bytes: split the matrix")


async def compute_statistics(
    transfer: ChunkTransfer, chunks: Sequence[Chunk], receipts: Sequence[ChunkReceipt], value_bits: int
) -> ValueStatistics:
    """Enforce `value_bits` on the stored values, and return their statistics. Each chunk must exist."""
    receipts_by_id = {receipt.chunk.id: receipt for receipt in receipts}

    async def measure_chunk(chunk: Chunk) -> ChunkReceipt:
        if receipt := receipts_by_id.get(chunk.id):
            receipt = msgspec.structs.replace(receipt, chunk=chunk)
            if compute_chunk_id(receipt, value_bits) == chunk.id:
                return receipt
        values = await transfer.read_region([chunk], chunk.rows, chunk.columns)
        bounds = await run_computation(values.nbytes, compute_magnitude_bounds, values, value_bits)
        return ChunkReceipt(chunk, *bounds)

    return combine_statistics(await map_concurrently(measure_chunk, chunks, CONCURRENT_READ_COUNT))
