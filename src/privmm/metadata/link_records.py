"""The record of what the coordinators' links carry."""

from privmm.metadata.catalog import Catalog
from privmm.metadata.records import Record
from privmm.planning.cost_model import LinkRates

LINK_RATES_NAME = "shards"


class LinkRatesRecord(Record, frozen=True, kw_only=True):
    """Named LINK_RATES_NAME."""

    PREFIX = "link-rates/"
    shard_rates: LinkRates
    """The mean over the shards, with all of them busy."""
    worker_count: int
    measured_at: float
    duration_s: float = 3.0
    """Of the probe. A longer one is more precise."""


def get_shard_rates(catalog: Catalog) -> LinkRates | None:
    record = catalog.get(LinkRatesRecord, LINK_RATES_NAME)
    return record.shard_rates if record else None
