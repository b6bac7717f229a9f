"""The record, in the output directory, of which inputs each output was computed from.

The order of writes makes a crash safe: the output is renamed into place, then recorded here, and only then
is its job deleted. A crash in between costs one download or recomputation, and never a wrong output.
An output that misses the tolerance is never written. Its refusal is recorded instead.
"""

import contextlib
import itertools
import os
import secrets
import socket
import threading
from collections.abc import Callable, Container, Iterable, Iterator, Mapping
from typing import NamedTuple

from privmm.client.batch.change_stamps import create_stamp, read_stamp
from privmm.client.batch.digests import hash_files
from privmm.client.batch.inputs import Input, compute_key
from privmm.client.batch.ledger_store import Entries, LedgerStore, get_spool_location, lock_part, read_stores
from privmm.client.batch.manifests import (
    RunManifest,
    describe_sides,
    has_common_inputs,
    list_covered_batches,
    list_rejected_pairs,
    read_manifests,
)
from privmm.client.batch.plan import BatchPlan, Product
from privmm.client.batch.write_lease import WriteLease
from privmm.client.formats.locations import (
    FileStatus,
    LocalLocation,
    Location,
    delete_if_abandoned,
    get_temporary_prefix,
)
from privmm.client.formats.provenance import METADATA_SUFFIX, read_metadata
from privmm.client.formats.suffixes import TEXT_SUFFIXES
from privmm.errors import InvalidInputError
from privmm.protocol.batch_api import have_common_products


class OutputRecord(NamedTuple):
    version: str | None
    """A key of the inputs, the options and the output file. None if there is no such file."""
    error_bound: float
    fractional_bits: int
    file_key: str | None = None
    """Identifies the output file and its metadata file. A record of version 0.2.0 has none."""
    output_key: str | None = None
    """A key of the inputs and the options."""
    stamp: list[int] | None = None
    digest: str | None = None
    """Of the output file's bytes, in hexadecimal. It holds while the file has `stamp`."""


def get_name_prefix(ledger_id: str) -> str:
    return f"batch-{ledger_id}-"


def _compute_version(output_key: str | None, status: FileStatus) -> str:
    return compute_key(output_key, status.size_bytes, status.version[0])


def _hash_output(status: FileStatus, records: Iterable[OutputRecord]) -> tuple[list[int] | None, str | None]:
    """Return a stamp and a digest, from `records` if possible. An object's version follows its content."""
    if isinstance(location := status.location, LocalLocation):
        with contextlib.suppress(PermissionError, FileNotFoundError):
            for record in records:
                if record.stamp and record.stamp == read_stamp(location):
                    return record.stamp, record.digest
            return create_stamp(status), hash_files({location.name: status}).hex()
    return None, None


def _compute_file_key(status: FileStatus, digest: str | None) -> str:
    """Two local files can have the same size and mtime."""
    location = status.location
    metadata = read_metadata(location) if location.name.endswith(TEXT_SUFFIXES) else None
    return compute_key(status.size_bytes, status.version[0], digest and bytes.fromhex(digest), metadata)


def _describe_origin(directory: Location) -> list[object]:
    if isinstance(directory, LocalLocation):
        return [[socket.gethostname(), str(directory.resolve())], os.stat(directory).st_ino]
    return [str(directory.resolve()), None]


def _is_copy(origin: list[object] | None, stored_origin: list[object] | None) -> bool:
    """A copy must not share jobs with its original.

    A move, or a mount on another host, keeps the inode. A new mount on one host keeps the host and the path.
    """
    if not origin or not stored_origin:
        return False
    return origin[0] != stored_origin[0] and (origin[1] is None or origin[1] != stored_origin[1])


def _find_records(stores: Iterable[Entries], product: Product) -> list[OutputRecord]:
    key = f"output/{product.output_name}"
    return [OutputRecord(*entries[key]) for entries in stores if entries.get(key) is not None]


def _list_file_names(products: Iterable[Product]) -> set[str]:
    names = {product.output_name for product in products}
    return names | {name + METADATA_SUFFIX for name in names if name.endswith(TEXT_SUFFIXES)}


class Ledger:
    """Thread-safe. Writes are durable on return, unless `write_records` names them or `lease` is None."""

    def __init__(self, plan: BatchPlan, run_id: str = "", lease: WriteLease | None = None) -> None:
        self.run_id, self.lease = run_id, lease
        self._plan, self._directory = plan, plan.output_directory
        self._unwritten_entries: dict[str, object] = {}
        self._lock = threading.Lock()
        self.records: dict[Product, OutputRecord] = {}
        """Of the products that are known to be complete."""
        self._read_stores()
        self.is_new = "batch_id" not in self._entries
        self._origin = origin = _describe_origin(self._directory) if lease and self._directory else None
        if self.is_new or _is_copy(origin, self._entries.get("origin")):
            self._write_entries({"batch_id": secrets.token_hex(6), "origin": origin})
        elif origin != self._entries.get("origin"):
            self._write_entries({"origin": origin})
        self.id: str = self._entries["batch_id"]
        self.batch_id = self._choose_batch_id()
        """The cluster chooses that of a batch in parts, at the run's first report."""

    def _read_stores(self) -> None:
        directory, part = self._directory, self._plan.options.part
        self._store = LedgerStore(directory, part) if directory and self.lease else None
        self._entries: Entries = self._store.entries if self._store else {}
        others = read_stores(directory, part if self._store else None) if directory else []
        self._all_entries = [self._entries, *others]

    def _choose_batch_id(self) -> str:
        """A run replaces its batch's reports, so it continues only a batch whose missing products it has."""
        plan, manifests = self._plan, read_manifests([self._entries])
        if plan.options.batch_id:
            return plan.options.batch_id
        same_ids = [item.batch_id for item in manifests if item.shared_id == plan.shared_id]
        if plan.part_count > 1:
            return same_ids[-1] if same_ids else plan.shared_id
        related = [item for item in manifests if has_common_inputs(plan, item)]
        if covered_ids := same_ids or list_covered_batches(plan, related):
            return covered_ids[0]
        return compute_key(self.id, len(manifests))[: len(self.id)] if manifests else self.id

    @property
    def name_prefix(self) -> str:
        """Starts the name of each matrix and job that belongs to this ledger alone."""
        return get_name_prefix(self.id)

    @property
    def spool_directory(self) -> Location:
        assert self._store
        return self._store.spool_directory

    def replace_id(self) -> None:
        """Leave `id`, with its jobs and matrices, to a copy of this ledger that has used it since."""
        self.id = secrets.token_hex(6)
        self._write_entries({"batch_id": self.id})
        self.batch_id = self._choose_batch_id()

    def adopt_id(self, ledger_id: str) -> None:
        """Take over the jobs and matrices of a consumer's ended run, whose ledger was only in its memory."""
        self.id, self.is_new = ledger_id, False

    def record_started_run(self) -> None:
        """Call it before the run's first report, so that the cluster knows no run that the ledger lacks."""
        self.verify_lease()
        self._write_entries({f"run/{self.run_id}": True})

    def has_run(self, run_id: str) -> bool:
        """Return whether the run started in this directory, possibly after this ledger was opened."""
        return any(f"run/{run_id}" in entries for entries in self.read_current_stores())

    def read_current_stores(self) -> list[Entries]:
        """Omit the stores that were copied here, and whose parts have not run since."""
        stores = read_stores(self._directory) if self._directory else []
        return list(filter(self._is_current, stores))

    def list_replaced_runs(self) -> list[RunManifest]:
        """Return the runs of overlapping parts of another count. The lease shows that they have ended."""
        part = self._plan.options.part
        return [
            item
            for item in read_manifests(filter(self._is_current, self._all_entries[1:]))
            if have_common_products(item.part, part)
        ]

    def _is_current(self, entries: Entries) -> bool:
        return not _is_copy(self._origin, entries.get("origin"))

    def list_spool_files(self) -> set[Location]:
        """Return the files in this part's spool, and in those of the runs that it replaces."""
        if not (self._directory and self.lease):
            return set()
        parts = {item.part for item in self.list_replaced_runs()}
        parts |= set() if self.is_new else {self._plan.options.part}
        directories = [get_spool_location(self._directory, part) for part in parts]
        return {file for item in directories if item.is_directory() for file in item.list_children()}

    def write_manifest(self, is_committed: bool) -> None:
        """Write it in one file with the remaining records. A run has finished once it is committed."""
        missing_pairs = [product.names for product in self._plan.products if product not in self.records]
        manifest = RunManifest(
            batch_id=self.batch_id,
            ledger_id=self.id,
            run_id=self.run_id,
            part=self._plan.options.part,
            shared_id=self._plan.shared_id,
            sides=describe_sides(self._plan),
            missing_pairs=missing_pairs + list_rejected_pairs(self._plan),
            is_committed=is_committed,
        )
        self.verify_lease()
        # A concurrent first run may have written its own ID before it was refused.
        self._write_entries(manifest.to_entries() | {"batch_id": self.id, f"run/{self.run_id}": True})
        self.verify_lease()

    def verify_lease(self) -> None:
        """Raise TakeoverError unless this run may still write outputs."""
        if self.lease:
            self.lease.verify_ownership()

    def take_over(self, ended_run_ids: Container[str] = ()) -> bool:
        """Stop the rivals' writes. Return whether there were any: `records` is then empty again."""
        if not (self.lease and self.lease.rival_run_ids):
            return False
        self.lease.take_over(ended_run_ids, self._plan.options.force_takeover)
        with self._lock:
            self._read_stores()
            self._unwritten_entries.clear()
            self.records.clear()
        return True

    def abort_unclaimed_writes(self, products: Iterable[Product]) -> None:
        """An upload outlives the deletion of its directory, and so of its lease. A denial proves no rival."""
        if self.lease:
            self.lease.abort_writes(_list_file_names(products))

    def get_output_location(self, product: Product) -> Location:
        """A write to it needs the lease."""
        assert self._directory
        return (self._directory / product.output_name).copy_with_write_check(self.verify_lease)

    def is_complete(self, product: Product) -> bool:
        """Return whether the output is the unchanged product of the current inputs and options."""
        if product.names in (self._plan.options.completed_pairs or ()):
            self.records[product] = OutputRecord(None, 0.0, 0)
            return True
        records = _find_records(self._all_entries, product)
        if records and (status := self._get_status(product)):
            version = _compute_version(product.output_key, status)
            records = [record for record in records if record.version == version]
            if not records:
                return False
            stamp, digest = _hash_output(status, records)
            file_key = _compute_file_key(status, digest)
            if matching := [record for record in records if record.file_key == file_key]:
                self.records[product] = matching[-1]
                if stamp and all(record.stamp != stamp for record in records):
                    self._add_record(product, matching[-1]._replace(stamp=stamp, digest=digest))
                return True
        return False

    def list_outdated_products(self, products: Iterable[Product]) -> list[Product]:
        """Return those of other parts' `products` whose files here are recorded as from other inputs."""
        stores = read_stores(self._directory) if self._directory else []  # The other parts may be running.
        return [item for item in products if self._is_outdated(item, _find_records(stores, item))]

    def _is_outdated(self, product: Product, records: list[OutputRecord]) -> bool:
        """Make no request for an output whose records are all current, as most of a finished batch's are."""
        output_key = product.output_key
        if all(record.output_key == output_key for record in records):
            return False
        if (status := self._get_status(product)) is None:
            return False
        file_key = _compute_file_key(status, _hash_output(status, records)[1])
        if keys := [record.output_key for record in records if record.file_key == file_key]:
            return output_key not in keys
        return any(record.file_key is None for record in records)

    def record_output(self, product: Product, error_bound: float, fractional_bits: int) -> None:
        record = OutputRecord(None, error_bound, fractional_bits)
        if status := self._get_status(product):
            stamp, digest = _hash_output(status, ())
            record = record._replace(
                version=_compute_version(product.output_key, status),
                file_key=_compute_file_key(status, digest),
                output_key=product.output_key,
                stamp=stamp,
                digest=digest,
            )
        self.verify_lease()  # Otherwise `record` may describe a later run's file.
        self._add_record(product, record)

    def _add_record(self, product: Product, record: OutputRecord) -> None:
        self.records[product] = record
        with self._lock:
            self._unwritten_entries[f"output/{product.output_name}"] = self.records[product]

    def record_refusal(self, product: Product, cause: str, variant: str) -> None:
        """A rerun that repeated this product would show workers that it missed the tolerance."""
        entry = [self._plan.compute_verdict_key(product), cause, variant]
        with self._lock:
            self._unwritten_entries[f"refusal/{product.output_name}"] = entry

    def find_refusals(
        self, products: Iterable[Product], get_variant: Callable[[Input], str]
    ) -> dict[Product, str]:
        """Return the cause for each of `products` that would miss the tolerance again."""
        causes = {}
        for product, entries in itertools.product(products, self._all_entries):
            entry = entries.get(f"refusal/{product.output_name}")
            if entry and entry[0] == self._plan.compute_verdict_key(product):
                with contextlib.suppress(InvalidInputError):
                    if entry[2:] == [get_variant(product.features)]:  # The job may have had other scales.
                        causes[product] = entry[1]
        return causes

    def write_records(self) -> None:
        """Make all calls of `record_output` and `record_refusal` durable, with one write."""
        self._write_entries({})

    def merge_files(self) -> None:
        if self._store:
            self._store.merge_files()

    def get_rounding_error(self, item: Input) -> float:
        return float(max(entries.get(item.key) or 0.0 for entries in self._all_entries))

    def record_rounding_error(self, item: Input, max_rounding_error: float) -> None:
        if max_rounding_error != self.get_rounding_error(item):
            self._write_entries({item.key: max_rounding_error})

    def _write_entries(self, entries: Mapping[str, object]) -> None:
        with self._lock:
            if entries := {**self._unwritten_entries, **entries}:
                self._store.write_entries(entries) if self._store else self._entries.update(entries)
                self._unwritten_entries.clear()

    def _get_status(self, product: Product) -> FileStatus | None:
        return (self._directory / product.output_name).get_status() if self._directory else None


@contextlib.contextmanager
def open_ledger(plan: BatchPlan) -> Iterator[Ledger]:
    """Hold a lease. On a local disk, also lock the part, and remove a killed run's partial files."""
    run_id = secrets.token_hex(8)
    if (directory := plan.output_directory) is None:
        yield Ledger(plan, run_id)
        return
    directory.create_directory()
    directory.check_writable()
    with contextlib.ExitStack() as resources:
        if isinstance(directory, LocalLocation):
            resources.enter_context(lock_part(directory.path, plan.options.part))
            prefixes = tuple(map(get_temporary_prefix, _list_file_names(plan.products)))
            for partial_path in directory.path.glob(".privmm-*.tmp"):
                if plan.part_count == 1 or partial_path.name.startswith(prefixes):
                    delete_if_abandoned(partial_path)
        lease = WriteLease(directory, plan.options.part, run_id, _list_file_names(plan.products))
        resources.callback(lease.release)
        lease.acquire()  # It precedes all reads, so only a rival can change what they find.
        ledger = Ledger(plan, run_id, lease)
        try:
            yield ledger
        finally:
            ledger.write_records()
        ledger.merge_files()
