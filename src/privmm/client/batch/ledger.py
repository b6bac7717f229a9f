"""The record, in the output directory, of which inputs each output was computed from.

The order of writes makes a crash safe: the output is renamed into place, then recorded here, and only then
is its job deleted. A crash in between costs one download, and never a recomputation or a wrong output.
"""

import contextlib
import secrets
import threading
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any

from privmm.client.batch.inputs import Input, compute_key
from privmm.client.batch.ledger_stores import Entries, open_local_store, open_remote_store, read_stores
from privmm.client.batch.plan import BatchPlan, Product
from privmm.client.formats.locations import LocalLocation


class Ledger:
    """Thread-safe. Every write is durable on return. `others` are the directory's other ledgers."""

    def __init__(
        self,
        plan: BatchPlan,
        entries: Entries,
        store_entries: Callable[[Mapping[str, object]], object],
        others: Sequence[Entries] = (),
    ) -> None:
        self._directory = plan.output_directory
        self._entries = entries
        self._store_entries = store_entries
        self._all_entries = [entries, *others]
        self._lock = threading.Lock()
        if "batch_id" not in entries:
            self._write_entries({"batch_id": secrets.token_hex(6)})
        self.id: str = entries["batch_id"]
        self.batch_id = plan.shared_id if plan.part_count > 1 else self.id
        self.name_prefix = f"batch-{self.id}-"
        """Starts the name of each matrix and job that belongs to this ledger alone."""

    @property
    def has_cluster_data(self) -> bool:
        """Whether an interrupted run may have left matrices or jobs on the cluster."""
        return bool(self._entries.get("has_cluster_data"))

    def record_cluster_data(self, has_cluster_data: bool) -> None:
        self._write_entries({"has_cluster_data": has_cluster_data})

    def is_complete(self, product: Product) -> bool:
        """Return whether the output is the unchanged product of the current inputs."""
        versions = self._find_values(compute_key(product.output_name))
        return bool(versions and (version := self._compute_output_version(product)) and version in versions)

    def record_output(self, product: Product, error_bound: float | None, fractional_bits: int) -> None:
        self._write_entries(
            {
                compute_key(product.output_name): self._compute_output_version(product),
                compute_key("error_bound", product.output_key): error_bound,
                compute_key("fractional_bits", product.output_key): fractional_bits,
            }
        )

    def get_error_bound(self, product: Product) -> float | None:
        """Return None for a rounded output of version 0.1.0, which computed no bound."""
        default = None if any(map(self.get_rounding_error, product.inputs)) else 0.0
        return max(self._find_values(compute_key("error_bound", product.output_key)), default=default)

    def get_fractional_bits(self, product: Product) -> int:
        default = sum(item.options["fractional_bits"] or 0 for item in product.inputs)
        return int(
            max(self._find_values(compute_key("fractional_bits", product.output_key)), default=default)
        )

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
            self._store_entries(entries)
            self._entries.update(entries)

    def _compute_output_version(self, product: Product) -> str | None:
        if self._directory is None or not (status := (self._directory / product.output_name).get_status()):
            return None
        return compute_key(product.output_key, status.size_bytes, status.version[0])


def read_ledger(plan: BatchPlan) -> Ledger:
    """Return a ledger that knows the complete outputs, and takes no lock and writes nothing."""
    directory = plan.output_directory
    return Ledger(plan, {}, lambda entries: None, read_stores(directory) if directory else [])


@contextlib.contextmanager
def open_ledger(plan: BatchPlan) -> Iterator[Ledger]:
    directory = plan.output_directory
    if directory is None:
        yield Ledger(plan, {}, lambda entries: None)
        return
    directory.create_directory()
    part = (plan.part_index, plan.part_count)
    if not isinstance(directory, LocalLocation):
        directory.check_writable()
        yield Ledger(plan, *open_remote_store(directory, part))
        return
    with open_local_store(directory.path, part, [product.output_name for product in plan.products]) as store:
        yield Ledger(plan, *store)
