"""The disk space that lets SQLite start on a full disk."""

from privmm.metadata.sqlite import LOG_RESERVE_BYTES, SqliteStore
from privmm.metadata.store import Write


async def test_closed_store_keeps_its_reserve_and_its_commits(tmp_path):
    path, log_path = tmp_path / "metadata.sqlite", tmp_path / "metadata.sqlite-wal"
    keys = ["a", "b", "c"]
    for index, key in enumerate(keys):
        store = SqliteStore(path)
        assert log_path.stat().st_blocks * 512 >= LOG_RESERVE_BYTES
        entries, _ = await store.read_all()
        assert [entry.key for entry in entries] == keys[:index]
        await store.transact({}, [Write(key, b"value")])
        await store.close()
        assert log_path.stat().st_blocks * 512 >= LOG_RESERVE_BYTES
        assert log_path.stat().st_mode & 0o777 == 0o600
        # A frame would be replayed over a restored copy of the database file.
        assert log_path.read_bytes().count(0) == LOG_RESERVE_BYTES
