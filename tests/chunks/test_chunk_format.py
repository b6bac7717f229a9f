import os
import stat

import numpy as np
import pytest

from privmm.chunks import format as chunk_format
from privmm.chunks.format import create_chunk_id, decode_frame, encode_frame, get_chunk_shape
from privmm.chunks.statistics import compute_magnitude_bounds
from privmm.chunks.store import ChunkStore
from privmm.errors import InvalidInputError, PrivmmError


@pytest.fixture
def store(tmp_path):
    chunk_store = ChunkStore(tmp_path / "data")
    yield chunk_store
    chunk_store.close()


async def write_chunk(store):
    chunk_id = create_chunk_id("owner")
    await store.write(chunk_id, encode_frame(np.arange(6).reshape(2, 3), 8, chunk_id))
    return chunk_id


@pytest.mark.parametrize("item_size", range(1, 9))
@pytest.mark.parametrize("shape", [(1, 1), (7, 1), (1, 9), (300, 400)])
def test_payload_matches_python_integers(item_size, shape):
    limit = 1 << (8 * item_size - 1)
    values = np.random.default_rng(item_size).integers(-limit, limit, shape)
    values[0, 0], values[-1, -1] = limit - 1, -limit
    expected = b"".join(int(value).to_bytes(item_size, "little", signed=True) for value in values.flat)
    for source in (values, np.asfortranarray(values), values.astype(">i8"), np.repeat(values, 2, 1)[:, ::2]):
        frame = encode_frame(source, 8 * item_size, "label")
        assert frame[chunk_format.HEADER.size :].tobytes() == expected
    assert np.array_equal(decode_frame(frame, shape, item_size), values)
    assert np.array_equal(decode_frame(frame, shape, item_size, out=np.empty(shape, np.int64)), values)


@pytest.mark.parametrize(
    ("dtype", "value", "value_bits"),
    [(np.int64, 2**47, 48), (np.int16, -9, 4), (np.uint8, 128, 8), (np.uint64, 2**63, 65), (np.bool_, 1, 1)],
)
def test_value_outside_value_bits_is_refused(dtype, value, value_bits):
    with pytest.raises(InvalidInputError, match="value_bits"):
        encode_frame(np.array([[0, value]], dtype), value_bits, "label")


@pytest.mark.parametrize("item_size", range(1, 9))
@pytest.mark.parametrize("column_count", [0, 1, 4000, 20000, 500000, 10**8])
def test_chunk_shape_is_bounded(column_count, item_size):
    for row_count in (None, 1, 10**6):
        height, width = get_chunk_shape(column_count, item_size, row_count)
        assert 0 < height * width * item_size <= chunk_format.MAX_PAYLOAD_BYTES
    assert width <= chunk_format.MAX_CHUNK_COLUMNS


@pytest.mark.parametrize("dtype", [np.int8, np.int16, np.int32, np.int64])
def test_magnitude_bounds_hold_at_the_extremes(dtype):
    limits = np.iinfo(dtype)
    values = np.random.default_rng(0).integers(limits.min, limits.max, (40, 70), dtype)
    values[3] = limits.min
    magnitudes = abs(values.astype(object))
    expected = (magnitudes.max(), magnitudes.sum(1).max(), magnitudes.sum(0).max())
    tolerance = 1 << 16 if dtype == np.int64 else 0
    for bound, exact in zip(compute_magnitude_bounds(values, limits.bits), expected, strict=True):
        assert exact <= bound <= exact + tolerance


@pytest.mark.parametrize("owner_id", ["", "..", "a/b", "a.b", "a\n", "é", "a" * 161])
async def test_invalid_id_is_refused(store, owner_id):
    with pytest.raises(InvalidInputError):
        create_chunk_id(owner_id)
    with pytest.raises(InvalidInputError):
        await store.read(f"{owner_id}.{'0' * 24}")


async def test_write_synchronizes_the_file_before_the_rename_and_the_directory_after(store, monkeypatch):
    calls = []
    fsync, rename = os.fsync, os.rename

    def record_fsync(descriptor):
        status = os.fstat(descriptor)
        calls.append("directory" if stat.S_ISDIR(status.st_mode) else f"file of {status.st_size} bytes")
        fsync(descriptor)

    monkeypatch.setattr(os, "fsync", record_fsync)
    monkeypatch.setattr(os, "rename", lambda *paths: (calls.append("rename"), rename(*paths)))
    chunk_id = await write_chunk(store)
    assert calls == ["file of 30 bytes", "rename", "directory"]
    assert stat.S_IMODE(store.get_path(chunk_id).stat().st_mode) == 0o600
    assert stat.S_IMODE(store.directory.stat().st_mode) == 0o700


async def test_every_flipped_bit_and_truncation_removes_the_copy(store):
    chunk_id = await write_chunk(store)
    path = store.get_path(chunk_id)
    content = path.read_bytes()
    number = int.from_bytes(content)
    variants = [(number ^ 1 << bit).to_bytes(len(content)) for bit in range(8 * len(content))]
    variants += [content[:size] for size in range(len(content))]
    variants += [content + b"\0", store.get_path(await write_chunk(store)).read_bytes()]
    for variant in variants:
        path.write_bytes(variant)
        assert await store.read(chunk_id) is None
        assert not path.exists()
        assert await store.pop_corrupt_ids() == [chunk_id]


async def test_another_format_version_is_reported_and_kept(store):
    path = store.get_path(await write_chunk(store))
    path.write_bytes(b"PMCK\2\0\2\0" + path.read_bytes()[8:])
    with pytest.raises(PrivmmError, match="format version 2"):
        await store.read(path.name)
    assert path.exists()


async def test_write_leaves_the_reserved_space_free(store, monkeypatch):
    monkeypatch.setattr(os, "statvfs", lambda _: os.statvfs_result((4096, 4096, 1000, 49, 49, 0, 0, 0, 0, 0)))
    with pytest.raises(OSError, match="No space"):
        await write_chunk(store)
    assert os.listdir(store.directory) == ["corrupt"]


async def test_listing_deletes_only_old_temporary_files(store):
    chunk_id = await write_chunk(store)
    for name in ("old.tmp", "new.tmp"):
        (store.directory / name).touch()
    for name in ("old.tmp", chunk_id):
        os.utime(store.directory / name, (0, 0))
    assert await store.list_chunks() == {chunk_id}
    assert set(os.listdir(store.directory)) == {"corrupt", "new.tmp", chunk_id}


def test_pooled_buffer_is_not_reused_while_a_view_exists():
    values = np.arange(1 << 18).reshape(512, 512)
    views = [decode_frame(encode_frame(values, 64, "label"), values.shape, 8)[1:], None]
    views[1] = encode_frame(values, 64, "label").data[chunk_format.HEADER.size :]
    for frame in [chunk_format.allocate_frame(8 << 20) for _ in range(20)]:
        frame[:] = 0
    assert np.array_equal(views[0], values[1:])
    assert views[1] == values.tobytes()
