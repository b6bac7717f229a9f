"""A stopped member's database shows its damage, alone or beside one peer's, and an intact one shows none."""

import asyncio
import random
import shutil

import pytest

from privmm.deploy.etcd.database import check_database, compute_digest
from privmm.metadata.checksums import CorruptRecordError, encode_record
from privmm.metadata.etcd.gateway import EtcdGateway, Reply
from privmm.metadata.records import RevocationRecord
from tests.metadata.external_etcd import ExternalEtcd
from tests.waiting import wait_until_async

DATABASE_PATH = "member/snap/db"
PAGE_BYTES = 4096


async def write_databases(etcd, directory):
    gateway, generator, paths = EtcdGateway(etcd.credential_directory), random.Random(0), []

    def draw_operation(key):
        if generator.random() < 0.3:
            return {"request_delete_range": {"key": key.encode()}}
        value = encode_record(key, RevocationRecord(revoked_at=generator.random()))
        return {"request_put": {"key": key.encode(), "value": value}}

    async def post_request(path, body):
        return await gateway.post(etcd.url, path, body, Reply, 60)

    await wait_until_async(lambda: gateway.find_quorum([etcd.url], {"key": b"x"}, 60))
    for index in range(3):
        for _ in range(30):
            keys = [f"revocations/{number}" for number in generator.sample(range(150), 3)]
            reply = await post_request("kv/txn", {"success": list(map(draw_operation, keys))})
        if index == 2:
            await post_request("kv/compaction", {"revision": reply.header.revision - 10, "physical": True})
        await post_request("maintenance/hash", {})  # It commits the database.
        paths.append(directory / str(index))
        with etcd.stop_temporarily():
            shutil.copytree(etcd.directory / "data/member/snap", paths[-1] / "member/snap")
        await wait_until_async(lambda: gateway.find_quorum([etcd.url], {"key": b"x"}, 60))
    await gateway.close()
    return paths


@pytest.fixture(scope="module")
def data_directories(tmp_path_factory):
    """Three successive copies of one database. The last is compacted beyond the others' revisions."""
    directory = tmp_path_factory.mktemp("databases")
    with ExternalEtcd(directory / "etcd") as etcd:
        return asyncio.run(write_databases(etcd, directory))


def compare_databases(own_directory, *peer_directories):
    revision = compute_digest(own_directory).revision
    peer_digests = [compute_digest(directory, revision) for directory in peer_directories]
    check_database(own_directory, peer_digests)


def test_intact_databases_of_any_age_agree(data_directories):
    assert len({compute_digest(directory).record_hash for directory in data_directories}) == 3
    for own_directory in data_directories:
        compare_databases(own_directory, *(set(data_directories) - {own_directory}))


def flip_bits(source, destination, bit_indexes):
    """Yield each bit index while only that bit of the database in `destination` differs from `source`."""
    shutil.copytree(source, destination)
    with (destination / DATABASE_PATH).open("r+b", buffering=0) as file:
        content = file.read()
        for bit_index in bit_indexes:
            offset = bit_index // 8
            for mask in (1 << bit_index % 8, 0):
                file.seek(offset)
                file.write(bytes([content[offset] ^ mask]))
                if mask:
                    yield bit_index


def test_changed_entry_count_shows_without_a_peer(data_directories, tmp_path):
    source, damaged, error_count = data_directories[-1], tmp_path / "damaged", 0
    expected, size_bytes = compute_digest(source), (source / DATABASE_PATH).stat().st_size
    bit_indexes = [8 * (start + 10) + bit for start in range(0, size_bytes, PAGE_BYTES) for bit in range(16)]
    for _ in flip_bits(source, damaged, bit_indexes):
        try:
            assert compute_digest(damaged) == expected  # The page is free.
        except CorruptRecordError:
            error_count += 1
    assert error_count >= 3 * 16


def test_random_flipped_bit_is_harmless_or_blames_only_its_member(data_directories, tmp_path):
    source, damaged, error_count = data_directories[-1], tmp_path / "damaged", 0
    expected, size_bytes = compute_digest(source), (source / DATABASE_PATH).stat().st_size
    for _ in flip_bits(source, damaged, random.Random(0).sample(range(16 * PAGE_BYTES, 8 * size_bytes), 500)):
        try:
            compute_digest(damaged)
        except CorruptRecordError:
            error_count += 1
            continue
        compare_databases(source, source, damaged)
        if compute_digest(damaged).record_hash != expected.record_hash:
            with pytest.raises(CorruptRecordError):
                compare_databases(damaged, source, source)
    assert error_count > 0
