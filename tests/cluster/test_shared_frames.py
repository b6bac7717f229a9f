"""Blocks that reach a consumer on the shard's machine through shared memory."""

import asyncio
import os

import numpy as np
import pytest
from aiohttp import test_utils

from privmm.chunks.format import MAX_PAYLOAD_BYTES, CorruptChunkError, encode_frame
from privmm.chunks.shared_frames import SHARED_FRAME_HEADER, SLOT_COUNT, SharedFrameReader, share_frame
from privmm.client.batch import block_reader
from tests.cluster.support import TIMEOUT_S, draw_inputs, start_cluster

READER = SharedFrameReader(1 << 30)


def build_frame(index, size_bytes=MAX_PAYLOAD_BYTES):
    return encode_frame(np.full((1, size_bytes), index, np.int8), 8, f"chunk-{index}")


def request_location(frame, peer_host="127.0.0.1", is_accepted=True):
    transport = asyncio.Transport({"sockname": ("192.0.2.1", 1), "peername": (peer_host, 2)})
    headers = {SHARED_FRAME_HEADER: "1"} if is_accepted else {}
    response = share_frame(test_utils.make_mocked_request("GET", "/", headers, transport=transport), frame)
    return None if response is None else response.headers[SHARED_FRAME_HEADER]


def read_shared_frame(*arguments, before_copy=lambda: None):
    copies = []
    READER.read_frame(*arguments, lambda frame: before_copy() or copies.append(frame.copy()))
    return copies[0]


def test_slot_that_is_overwritten_after_its_checksum_is_detected():
    def overwrite_ring():
        for _ in range(SLOT_COUNT):
            request_location(build_frame(2))

    frame = build_frame(1)
    with pytest.raises(CorruptChunkError, match="reused"):
        read_shared_frame(request_location(frame), frame.size, "chunk-1", before_copy=overwrite_ring)


def test_only_a_local_requester_that_asks_gets_a_large_frame_shared():
    frame = build_frame(1)
    assert np.array_equal(read_shared_frame(request_location(frame), frame.size, "chunk-1"), frame)
    assert request_location(frame, peer_host="192.0.2.1")
    assert not request_location(frame, peer_host="192.0.2.2")
    assert not request_location(frame, is_accepted=False)
    assert not request_location(build_frame(1, size_bytes=100))


def test_overwritten_slot_is_detected():
    frames = [build_frame(index) for index in range(SLOT_COUNT + 1)]
    locations = list(map(request_location, frames))
    with pytest.raises(CorruptChunkError):
        read_shared_frame(locations[0], frames[0].size, "chunk-0")
    assert np.array_equal(read_shared_frame(locations[1], frames[1].size, "chunk-1"), frames[1])


def test_overwritten_slot_is_detected_even_if_its_checksum_matches():
    frame = build_frame(1)
    locations = [request_location(frame) for _ in range(SLOT_COUNT + 1)]
    with pytest.raises(CorruptChunkError, match="reused"):
        read_shared_frame(locations[0], frame.size, "chunk-1")


def test_descriptor_of_another_process_with_the_same_id_is_not_opened(tmp_path):
    frame = build_frame(1)
    (tmp_path / "frame").write_bytes(frame)
    with (tmp_path / "frame").open("rb") as file, pytest.raises(FileNotFoundError, match="is not the ring"):
        read_shared_frame(f'[{os.getpid()}, {file.fileno()}, "privmm-frames-0", 0]', frame.size, "chunk-1")


def test_consumer_gets_the_product_whether_or_not_it_can_read_shared_frames(monkeypatch):
    outcomes, read_frame = [], SharedFrameReader.read_frame

    def check_product(product, blocks):
        assert np.array_equal(np.concatenate(list(blocks)), expected)

    def read_or_fail(reader, location, size_bytes, chunk_id, copy_frame):
        """A read that fails has copied wrong values."""
        read_frame(reader, location, size_bytes, chunk_id, lambda frame: copy_frame(frame ^ bool(error_type)))
        outcomes.append(error_type)
        if error_type:
            raise error_type("injected")

    monkeypatch.setattr(SharedFrameReader, "read_frame", read_or_fail)
    with start_cluster(4, 1) as cluster, cluster.connect() as client:
        for seed, error_type in enumerate((None, CorruptChunkError, PermissionError)):
            a, b, expected = draw_inputs(seed, 16_000, 8, 1000)
            summary = client.run_batch({"a": a}, {"b": b}, consumer=check_product, deadline_s=TIMEOUT_S)
            assert (summary.succeeded_count, summary.failures) == (1, {})
            assert error_type in outcomes


@pytest.mark.parametrize("row_count", [3, 300], ids=["body", "shared"])
def test_ranges_lower_than_a_chunk_transfer_only_their_rows(monkeypatch, row_count):
    sizes_bytes, decode_frame = [], block_reader.decode_frame

    def check_product(product, blocks):
        assert np.array_equal(np.concatenate(list(blocks)), expected)

    def count_frame(frame, *arguments, **options):
        sizes_bytes.append(frame.size)
        return decode_frame(frame, *arguments, **options)

    monkeypatch.setattr(block_reader, "_MAX_RANGE_BYTES", 8 * 1000 * row_count)
    monkeypatch.setattr(block_reader, "decode_frame", count_frame)
    a, b, expected = draw_inputs(0, 20 * row_count, 8, 1000)
    with start_cluster(4, 1) as cluster, cluster.connect() as client:
        summary = client.run_batch({"a": a}, {"b": b}, consumer=check_product, deadline_s=TIMEOUT_S)
    assert (summary.succeeded_count, summary.failures) == (1, {})
    assert 0 < sum(sizes_bytes) < expected.nbytes
