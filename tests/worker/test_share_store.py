"""Shares in a worker's memory and on its disk."""

import numpy as np
import pytest
from privmm.worker.disk_cache import DiskCache

from privmm.field.gemm import multiply
from privmm.field.packing import pack_residues
from privmm.protocol.connection import PeerError
from privmm.scheduling.specs import ShareSpec
from privmm.worker.share_store import ShareStore

VALUES = np.random.default_rng(0).integers(-2025, 2026, (2, 5, 70), np.int16)
SPECS = [ShareSpec(f"set-{side}", side, (1, 1, 1), 2, 5, 70, 32) for side in "ab"]
CORRUPTIONS = {
    "empty": lambda data: b"",
    "truncated": lambda data: data[:-1],
    "flipped bit": lambda data: data[:-9] + bytes([data[-9] ^ 1]) + data[-8:],
    "zeroed tail": lambda data: data[:100].ljust(len(data), b"\0"),
    "other version": lambda data: data.replace(b"share-1", b"share-2"),
}


def open_cache(directory, capacity_bytes=1 << 20):
    return DiskCache(directory, capacity_bytes, 1 << 20)


def is_intact(cache, sharing_id):
    """I/O is ordered, so this also waits for earlier writes."""
    out = np.empty_like(VALUES)
    return cache.load_share(sharing_id, out).result() and np.array_equal(out, VALUES)


async def test_shares_give_the_same_product_after_a_spill_and_a_restart(tmp_path):
    store, expected = ShareStore(open_cache(tmp_path)), multiply(VALUES, VALUES.transpose(0, 2, 1))
    for spec in SPECS:
        for tile_index in (2, 0, 1):
            tile = VALUES[:, :, 32 * tile_index : 32 * tile_index + 32]
            store.add_tile(spec, tile_index, pack_residues(tile.reshape(2, -1)).data)
    assert np.array_equal(multiply(*store.get_operands(*SPECS)), expected)
    for spec in reversed(SPECS):
        store.evict_share(spec, should_keep=True)
    assert is_intact(store.disk, "set-a")
    restarted = ShareStore(open_cache(tmp_path))
    assert [await restarted.load_share(spec) for spec in SPECS] == [True, True]
    assert np.array_equal(multiply(*restarted.get_operands(*SPECS)), expected)


@pytest.mark.parametrize("payload", [b"\0" * 479, b"\0" * 481, b"\xff" * 480])
def test_tile_with_a_wrong_length_or_range_is_refused(tmp_path, payload):
    with pytest.raises(PeerError, match="wrong length or range"):
        ShareStore(open_cache(tmp_path)).add_tile(SPECS[0], 0, memoryview(payload))


@pytest.mark.parametrize("name", CORRUPTIONS)
async def test_corrupt_file_is_a_miss(tmp_path, name):
    cache = open_cache(tmp_path)
    cache.store_share("set-a", VALUES)
    assert is_intact(cache, "set-a")
    [path] = tmp_path.iterdir()
    path.write_bytes(CORRUPTIONS[name](path.read_bytes()))
    assert not await ShareStore(cache).load_share(SPECS[0])
    assert "set-a" not in cache


def test_file_of_another_sharing_is_a_miss(tmp_path):
    cache = open_cache(tmp_path)
    cache.store_share("set-0", VALUES)
    assert is_intact(cache, "set-0")
    [path] = tmp_path.iterdir()
    path.rename(path.with_stem("set-1"))
    assert not is_intact(open_cache(tmp_path), "set-1")


def test_least_recently_used_share_is_deleted_at_capacity(tmp_path):
    cache = open_cache(tmp_path, 2 * VALUES.nbytes + 100)
    for sharing_id in ("set-0", "set-1", "set-0", "set-2"):
        cache.store_share(sharing_id, VALUES)
    cache.store_share("oversized", np.tile(VALUES, 3))
    assert [is_intact(cache, f"set-{index}") for index in range(3)] == [True, False, True]
    assert len(list(tmp_path.iterdir())) == 2


def test_shares_are_deleted_by_prefix(tmp_path):
    cache = open_cache(tmp_path)
    for sharing_id in ("old-0", "old-1", "new-0"):
        cache.store_share(sharing_id, VALUES)
    cache.delete_shares("old")
    assert is_intact(cache, "new-0")
    assert [path.stem for path in tmp_path.iterdir()] == ["new-0"]
