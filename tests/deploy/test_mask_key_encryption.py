"""Whoever reads an external etcd gets no mask key, and whoever writes to it cannot choose one."""

import asyncio

import pytest
from msgspec.structs import replace

from privmm.config import CoordinatorConfig, Endpoint, EtcdConfig
from privmm.coordinator.control.jobs.mask_keys import decrypt_mask_keys, encrypt_mask_keys
from privmm.errors import ClusterUnavailableError, InvalidInputError
from privmm.metadata.catalog import Catalog
from privmm.metadata.records import SharingSetRecord
from privmm.protocol.identity import ISSUER_KEY_FILE_NAME
from tests.deploy.test_rollback import ReusedProduct, external_cluster, external_etcd
from tests.deploy.test_rollback_limits import create_sharing_set
from tests.metadata.external_etcd import open_external_store

__all__ = ["external_cluster", "external_etcd"]


def test_external_etcd_holds_no_mask_key_of_a_job(external_etcd, external_cluster, tmp_path):
    async def read_store():
        async with open_external_store(external_etcd) as store:
            catalog = Catalog(store)
            await catalog.start()
            await catalog.close()
            return catalog.get_all(SharingSetRecord).values(), (await store.read_all())[0]

    ReusedProduct(external_cluster, tmp_path).compute()
    records, entries = asyncio.run(read_store())
    assert records
    for record in records:
        keys = decrypt_mask_keys(external_cluster.coordinators[1].config, record).keys
        assert len(keys) == 32 * record.partition.sharing_count
        assert not any(keys[:32] in entry.value for entry in entries)


def create_config(directory, secret):
    directory.mkdir()
    if secret:
        (directory / ISSUER_KEY_FILE_NAME).write_bytes(secret)
    return CoordinatorConfig(
        name="a",
        endpoint=Endpoint("127.0.0.1", 1),
        credential_directory=directory,
        data_directory=directory,
        collusion_threshold=1,
        etcd=EtcdConfig(credential_directory=directory, external_urls=["https://127.0.0.1:1"]),
    )


def test_chosen_copied_and_foreign_keys_are_refused(tmp_path):
    config, plaintext = create_config(tmp_path / "a", b"secret"), create_sharing_set()
    stored = encrypt_mask_keys(config, plaintext)
    foreign = encrypt_mask_keys(create_config(tmp_path / "b", b"other"), plaintext)
    assert decrypt_mask_keys(config, stored) == plaintext
    for record in (plaintext, replace(stored, id="other"), replace(stored, matrix_id="other"), foreign):
        with pytest.raises(ClusterUnavailableError, match="cannot decrypt the mask keys"):
            decrypt_mask_keys(config, record)


def test_credential_without_a_worker_issuer_names_its_renewal(tmp_path):
    with pytest.raises(InvalidInputError, match="privmm credential renew"):
        encrypt_mask_keys(create_config(tmp_path / "a", None), create_sharing_set())
