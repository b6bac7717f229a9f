"""A product is read only from blocks and chunks that hold each of its entries exactly once."""

import asyncio

import numpy as np
import pytest

from privmm import InvalidInputError
from privmm.chunks import transfer
from privmm.chunks.streams import HeldBlock
from privmm.client.batch.stream import BlockStream
from privmm.metadata.records import Chunk

LEFT, RIGHT, TOP = ((0, 4), (0, 2)), ((0, 4), (2, 4)), ((0, 2), (0, 4))
RECTANGLES_WITH_A_HOLE = {
    "left half twice": [LEFT, LEFT],
    "right half twice": [RIGHT, RIGHT],
    "overlapping columns": [((0, 4), (0, 3)), ((0, 4), (2, 3))],
    "inner columns twice": [((0, 4), (1, 3))] * 2,
    "one column four times": [((0, 4), (0, 1))] * 4,
    "hole between the ends": [((0, 4), (0, 1))] * 2 + [((0, 4), (3, 4))] * 2,
    "top half twice": [TOP, TOP],
    "overlapping rows": [((0, 3), (0, 4)), ((2, 3), (0, 4))],
    "crossed halves": [LEFT, TOP],
    "diagonal twice": [((0, 2), (0, 2)), ((2, 4), (2, 4))] * 2,
}
"""Each has the area of the 4 x 4 region."""


@pytest.mark.parametrize("name", RECTANGLES_WITH_A_HOLE)
def test_region_with_a_hole_is_not_read(name, monkeypatch):
    monkeypatch.setattr(transfer, "map_concurrently", lambda *_: asyncio.sleep(0))
    chunks = [Chunk("a.b", *rectangle, 8, ()) for rectangle in RECTANGLES_WITH_A_HOLE[name]]
    with pytest.raises(InvalidInputError, match="exactly once"):
        asyncio.run(transfer.ChunkTransfer(None).read_region(chunks, (0, 4), (0, 4)))


def find_band(rectangles, row):
    stream = BlockStream(None, "consumer", 0)
    stream._blocks = {"run": [HeldBlock(index, *rectangle, ()) for index, rectangle in enumerate(rectangles)]}
    return [(block.rows, block.columns) for block in stream._find_band("run", row, 4)]


@pytest.mark.parametrize("name", RECTANGLES_WITH_A_HOLE)
def test_stream_waits_for_a_missing_block(name):
    assert find_band(RECTANGLES_WITH_A_HOLE[name], 3) == []


def test_stream_reads_one_of_two_copies_of_a_block():
    assert find_band([LEFT, LEFT, RIGHT], 0) == [LEFT, RIGHT]


def test_exact_cover_agrees_with_a_count_of_each_entry():
    generator, outcomes = np.random.default_rng(0), set()
    for _ in range(5000):
        counts, rectangles = np.zeros((2, 3), int), []
        for _ in range(generator.integers(4)):
            rows, columns = (sorted(generator.choice(size + 1, 2, replace=False)) for size in counts.shape)
            counts[slice(*rows), slice(*columns)] += 1
            rectangles.append((rows, columns))
        outcomes.add(expected := bool((counts == 1).all()))
        assert transfer.is_exact_cover(rectangles, (0, 2), (0, 3)) == expected
    assert outcomes == {False, True}
