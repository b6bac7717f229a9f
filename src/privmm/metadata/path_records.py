"""The record of the policy's `data_path`."""

from privmm.metadata.catalog import Catalog
from privmm.metadata.records import Record
from privmm.planning.paths import DataPath

DATA_PATH_NAME = "cluster"


class DataPathRecord(Record, frozen=True, kw_only=True):
    """Named DATA_PATH_NAME."""

    PREFIX = "data-paths/"
    data_path: DataPath
    changed_at: float = 0.0
    """Orders the copies of this record."""


def get_data_path(catalog: Catalog) -> DataPath:
    record = catalog.get(DataPathRecord, DATA_PATH_NAME)
    return record.data_path if record else "auto"
