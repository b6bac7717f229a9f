"""A scan returns every key, and etcd's work for it grows about linearly with their count."""

import bisect
import random

import pytest

from privmm.metadata.etcd import lost_writes
from privmm.metadata.etcd.gateway import KeyValue, RangeReply


async def scan_keys(keys):
    """Return the scanned keys, and how many keys etcd visits: it counts each request's whole range."""
    visited_count = 0

    async def read_page(request):
        nonlocal visited_count
        start = bisect.bisect_left(keys, request["key"])
        end = len(keys) if request["range_end"] == b"\0" else bisect.bisect_left(keys, request["range_end"])
        visited_count += 1 + end - start
        page_end = min(end, start + request["limit"])
        return RangeReply(kvs=list(map(KeyValue, keys[start:page_end])), more=page_end < end)

    return [item.key async for item in lost_writes.read_items(read_page)], visited_count


@pytest.mark.parametrize("page_entry_count", [1, 2, 7])
async def test_scan_returns_every_key_once(monkeypatch, page_entry_count):
    monkeypatch.setattr(lost_writes, "PAGE_ENTRY_COUNT", page_entry_count)
    generator = random.Random(page_entry_count)
    for _ in range(200):
        draws = (generator.choices(b"\0a\xfe\xff", k=generator.randint(1, 5)) for _ in range(60))
        keys = sorted(set(map(bytes, draws)))
        assert (await scan_keys(keys))[0] == keys


@pytest.mark.parametrize("key_format", [b"requests/%032x", b"audit/%040d"])
async def test_work_for_each_key_is_bounded(monkeypatch, key_format):
    monkeypatch.setattr(lost_writes, "PAGE_ENTRY_COUNT", 50)
    generator = random.Random(0)
    keys = sorted(key_format % generator.getrandbits(128) for _ in range(100_000))
    scanned_keys, visited_count = await scan_keys(keys)
    assert scanned_keys == keys
    assert visited_count < 60 * len(keys)  # Pages that each end with the key space visit 1,000 times as many.
