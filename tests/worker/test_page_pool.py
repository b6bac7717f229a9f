"""Freed pages move to new buffers. A page that has not moved reads as zero."""

import random

import numpy as np
import pytest

from privmm.heap import HeapTrimmer
from privmm.worker import page_pool
from privmm.worker.page_pool import PagePool

MIB = 1 << 20


def create_pool(capacity_bytes, freed_sizes=()):
    """The freed buffers were filled with ones."""
    pool = PagePool(capacity_bytes, HeapTrimmer(1 << 40))
    for buffer in [pool.allocate_buffer(size_bytes) for size_bytes in freed_sizes]:
        buffer.fill(1)
    return pool


@pytest.mark.parametrize(("freed_mib", "new_mib"), [([8, 10, 12], [30]), ([30], [8, 10, 12])])
def test_pages_move_between_buffers_of_different_sizes(freed_mib, new_mib):
    pool = create_pool(30 * MIB, [size * MIB for size in freed_mib])
    buffers = [pool.allocate_buffer(size * MIB) for size in new_mib]
    assert all(buffer.all() for buffer in buffers)
    assert not pool.allocate_buffer(8 * MIB).any()


@pytest.mark.parametrize("create_view", [lambda array: array[5:].view(np.int8), lambda array: array.data])
def test_a_buffer_keeps_its_pages_while_any_view_remains(create_view):
    pool = create_pool(64 * MIB, [8 * MIB])
    view = create_view(pool.allocate_buffer(8 * MIB))
    assert not pool.allocate_buffer(8 * MIB).any()
    assert np.frombuffer(view, np.uint8).all()


def test_small_buffers_displace_free_pages():
    pool = create_pool(32 * MIB, [32 * MIB])
    small_buffers = [pool.allocate_buffer(4 * MIB) for _ in range(5)]
    assert np.count_nonzero(pool.allocate_buffer(32 * MIB)) == 32 * MIB - sum(map(len, small_buffers))


def test_released_pages_are_not_reused():
    pool = create_pool(32 * MIB, [16 * MIB])
    pool.release_pages()
    assert not pool.allocate_buffer(16 * MIB).any()


def test_a_kernel_that_refuses_the_move_gives_new_pages(monkeypatch):
    monkeypatch.setattr(page_pool, "_MREMAP_FLAGS", 1 << 20)
    assert not create_pool(32 * MIB, [16 * MIB]).allocate_buffer(16 * MIB).any()


@pytest.mark.parametrize("capacity_bytes", [64 * MIB, 20_000 * MIB])
def test_buffers_in_use_keep_their_contents(capacity_bytes):
    generator, pool, buffers = random.Random(0), create_pool(capacity_bytes), {}
    for value in range(1, 60):
        size_bytes = generator.randrange(6 * MIB, 20 * MIB)
        buffers[value] = pool.allocate_buffer(size_bytes)
        assert len(buffers[value]) == size_bytes and buffers[value].ctypes.data % 64 == 0
        buffers[value].fill(value)
        if len(buffers) > 3:
            del buffers[generator.choice(list(buffers))]
        assert all(buffer.min() == buffer.max() == key for key, buffer in buffers.items())
