"""Keeps a coordinator off another cluster's metadata store, whose names, orders and dates are not its own."""

from privmm.config import CoordinatorConfig
from privmm.errors import InvalidInputError
from privmm.metadata.access_records import POLICY_NAME, AuthorityRecord, PolicyRecord
from privmm.metadata.access_state import COORDINATOR_FILE_NAME, load_access_state
from privmm.metadata.catalog import Catalog
from privmm.metadata.transactions import Transaction, run_transaction
from privmm.protocol.identity import load_issuer_name


async def claim_store(config: CoordinatorConfig, catalog: Catalog) -> None:
    """Raise InvalidInputError if another authority owns the store. Call this before any other write.

    A store from release 0.4.0 has no owner. It gets one that has saved its policy record, which is dated.
    """
    name = load_issuer_name(config.credential_directory)
    saved_policy = load_access_state(config.credential_directory / COORDINATOR_FILE_NAME).policy_record

    def build(transaction: Transaction) -> None:
        owner = transaction.get(AuthorityRecord, POLICY_NAME)
        if owner is None and transaction.get(PolicyRecord, POLICY_NAME) in (None, saved_policy):
            transaction.put(POLICY_NAME, AuthorityRecord(common_name=name))
        elif owner and owner.common_name != name:
            raise InvalidInputError(
                f"the metadata store belongs to the cluster of {owner.common_name!r}, and {config.name} to "
                f"that of {name!r}: correct data_directory or etcd.external_urls. To move data between "
                "clusters, restore a backup"
            )

    await run_transaction(catalog, build)
