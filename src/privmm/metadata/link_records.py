"""The record of what the coordinators' links carry."""

from privmm.metadata.catalog import Catalog
from privmm.metadata.records import Record
from privmm.planning.cost_model import FleetSummary, LinkRates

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
    cpu_fraction: float = 0.0
    """How busy the leader's cores were meanwhile."""


def add_link_rates(fleet: FleetSummary, catalog: Catalog) -> FleetSummary:
    record = catalog.get(LinkRatesRecord, LINK_RATES_NAME)
    return (
        fleet._replace(shard_rates=record.shard_rates, link_cpu_fraction=record.cpu_fraction)
        if record
        else fleet
    )
