"""The disk space that lets SQLite start on a full disk."""

import asyncio

import pytest

from privmm.metadata.sqlite import LOG_RESERVE_BYTES, SqliteStore


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="SQLite deletes its log when it closes")
def test_closed_store_keeps_its_reserve(tmp_path):
    def get_size_bytes():
        return sum(path.stat().st_size for path in tmp_path.iterdir())

    async def open_and_close_store():
        store = SqliteStore(tmp_path / "metadata.sqlite")
        if get_size_bytes() < LOG_RESERVE_BYTES:
            pytest.fail("the open store has no reserve")
        await store.close()

    asyncio.run(open_and_close_store())
    assert get_size_bytes() >= LOG_RESERVE_BYTES
