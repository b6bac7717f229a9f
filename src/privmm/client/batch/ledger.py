"""The record, in the output directory, of which inputs each output was computed from.

The order of writes makes a crash safe: the output is renamed into place, then recorded here, and only then
is its job deleted. A crash in between costs one download or recomputation, and never a wrong output.
An output that misses the tolerance is never written, and so never recorded.
"""

import contextlib
import secrets
import threading
from collections.abc import Iterator, Mapping
from typing import Any, NamedTuple

from privmm.client.batch.inputs import Input, compute_key
from privmm.client.batch.ledger_store import LedgerStore, lock_part, read_stores
from privmm.client.batch.plan import BatchPlan, Product
from privmm.client.formats.locations import LocalLocation, Location, get_temporary_prefix


class OutputRecord(NamedTuple):
    version: str | None
    """A key of the inputs, the options and the output file. None if there is no such file."""
    error_bound: float
    fractional_bits: int


class Ledger:
    """Thread-safe. Writes are durable on return, except `record_output`. Without a `store`, none is."""

    def __init__(self, plan: BatchPlan, store: LedgerStore | None = None) -> None:
        self._directory, self._store = plan.output_directory, store
        self._entries = store.entries if store else {}
        others = read_stores(self._directory, plan.options.part if store else None) if self._directory else []
        self._all_entries = [self._entries, *others]
        self._unwritten_entries: dict[str, object] = {}
        self._lock = threading.Lock()
        self.records: dict[Product, OutputRecord] = {}
        """Of the products that are known to be complete."""
        self.is_new = "batch_id" not in self._entries
        if self.is_new:
            self._write_entries({"batch_id": secrets.token_hex(6)})
        self.id: str = self._entries["batch_id"]
        self.batch_id = plan.shared_id if plan.part_count > 1 else self.id
        self.name_prefix = f"batch-{self.id}-"
        """Starts the name of each matrix and job that belongs to this ledger alone."""

    @property
    def spool_directory(self) -> Location:
        assert self._store
        return self._store.spool_directory

    @property
    def has_cluster_data(self) -> bool:
        """Whether the last run was interrupted, and so may have left matrices or jobs on the cluster."""
        return bool(self._entries.get("has_cluster_data"))

    def record_cluster_data(self, has_cluster_data: bool) -> None:
        self._write_entries({"has_cluster_data": has_cluster_data})

    @property
    def report_key(self) -> object:
        """Identifies the last run's final report to the cluster, if all of that run's products succeeded."""
        return self._entries.get("report_key")

    def record_report_key(self, report_key: str | None) -> None:
        if report_key != self.report_key:
            self._write_entries({"report_key": report_key})

    def is_complete(self, product: Product) -> bool:
        """Return whether the output is the unchanged product of the current inputs and options.

        No record of format 1 counts: it has no path, so it cannot tell models/v1 from models/v2.
        """
        if records := [OutputRecord(*item) for item in self._find_values(f"output/{product.output_name}")]:
            version = self._compute_output_version(product)
            for record in records:
                if version and record.version == version:
                    self.records[product] = record
        return product in self.records

    def record_output(self, product: Product, error_bound: float, fractional_bits: int) -> None:
        version = self._compute_output_version(product)
        self.records[product] = OutputRecord(version, error_bound, fractional_bits)
        with self._lock:
            self._unwritten_entries[f"output/{product.output_name}"] = self.records[product]

    def write_records(self) -> None:
        """Make all calls of `record_output` durable, with one write."""
        self._write_entries({})

    def get_rounding_error(self, item: Input) -> float:
        return float(max(self._find_values(item.key), default=0.0))

    def record_rounding_error(self, item: Input, max_rounding_error: float) -> None:
        if max_rounding_error != self.get_rounding_error(item):
            self._write_entries({item.key: max_rounding_error})

    def get_portable_key(self, item: Input) -> str:
        """Read the input unless an earlier call or run has."""
        name = compute_key("portable_key", item.key)
        if name not in self._entries:
            self._write_entries({name: item.compute_portable_key()})
        return str(self._entries[name])

    def _find_values(self, key: str) -> list[Any]:
        return [entries[key] for entries in self._all_entries if entries.get(key) is not None]

    def _write_entries(self, entries: Mapping[str, object]) -> None:
        with self._lock:
            if entries := {**self._unwritten_entries, **entries}:
                self._store.write_entries(entries) if self._store else self._entries.update(entries)
                self._unwritten_entries.clear()

    def _compute_output_version(self, product: Product) -> str | None:
        if self._directory is None or not (status := (self._directory / product.output_name).get_status()):
            return None
        return compute_key(product.output_key, status.size_bytes, status.version[0])


@contextlib.contextmanager
def open_ledger(plan: BatchPlan) -> Iterator[Ledger]:
    """On a local disk, lock the part, and remove the partial files that a killed run of it left.

    An object store has no lock. Two runs of one part can fail each other's products there, but corrupt none.
    """
    if (directory := plan.output_directory) is None:
        yield Ledger(plan)
        return
    directory.create_directory()
    directory.check_writable()
    with contextlib.ExitStack() as resources:
        if isinstance(directory, LocalLocation):
            resources.enter_context(lock_part(directory.path, plan.options.part))
            prefixes = tuple(get_temporary_prefix(product.output_name) for product in plan.products)
            for partial_path in directory.path.glob(".privmm-*.tmp"):
                if plan.part_count == 1 or partial_path.name.startswith(prefixes):
                    partial_path.unlink()
        store = LedgerStore(directory, plan.options.part)
        ledger = Ledger(plan, store)
        try:
            yield ledger
        finally:
            ledger.write_records()
        store.merge_files()
