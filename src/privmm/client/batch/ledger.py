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
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple

from privmm.client.batch.change_stamps import create_stamp, read_stamp
from privmm.client.batch.digests import hash_files
from privmm.client.batch.inputs import Input, compute_key
from privmm.client.batch.ledger_store import Entries, LedgerStore, lock_part, read_current_stores, read_stores
from privmm.client.batch.plan import BatchPlan, Product
from privmm.client.batch.write_lease import TakeoverError, WriteLease, list_unfenced_leases
from privmm.client.formats.locations import (
    FileStatus,
    LocalLocation,
    Location,
    delete_if_abandoned,
    get_temporary_prefix,
)
from privmm.client.formats.parallel import map_in_threads
from privmm.client.formats.provenance import METADATA_SUFFIX, read_metadata
from privmm.client.formats.suffixes import TEXT_SUFFIXES
from privmm.errors import InvalidInputError
from privmm.protocol.batch_api import MAX_PART_COUNT


class OutputRecord(NamedTuple):
    version: str | None
    """A key of the inputs, the options and the output file. None if there is no such file."""
    error_bound: float
    fractional_bits: int
    file_key: str | None = None
    """Identifies the output file and its metadata file. A record of version 0.2.0 has none."""
    portable_key: str | None = None
    """A key of the inputs and the options, which is the same on every machine."""
    stamp: list[int] | None = None
    digest: str | None = None
    """Of the output file's bytes, in hexadecimal. It holds while the file has `stamp`."""


def _compute_version(output_key: str | None, status: FileStatus) -> str:
    return compute_key(output_key, status.size_bytes, status.version[0])


def _hash_output(status: FileStatus, records: Iterable[OutputRecord]) -> tuple[list[int] | None, str | None]:
    """Return a stamp and a digest, from `records` if possible. An object's version follows its content."""
    if isinstance(location := status.location, LocalLocation):
        with contextlib.suppress(PermissionError):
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
    return _add_metadata_names({product.output_name for product in products})


def _add_metadata_names(names: set[str]) -> set[str]:
    return names | {name + METADATA_SUFFIX for name in names if name.endswith(TEXT_SUFFIXES)}


def _get_finished_run_key(plan: BatchPlan) -> str:
    return f"finished_run/{plan.shared_id}/{plan.options.format}"


def _compute_records_key(entries: Entries, products: Iterable[Product]) -> str:
    records = (record for product in products for record in _find_records([entries], product))
    return compute_key(sorted(str(record.portable_key) for record in records))


class Ledger:
    """Thread-safe. Writes are durable on return, unless `write_records` names them or `store` is None."""

    def __init__(self, plan: BatchPlan, store: LedgerStore | None = None) -> None:
        self._directory, self._store = plan.output_directory, store
        self._compute_verdict_key, self._output_names = plan.compute_verdict_key, plan.output_names
        self._entries = store.entries if store else {}
        others = read_stores(self._directory, plan.options.part if store else None) if self._directory else []
        self._all_entries = [self._entries, *others]
        self._unwritten_entries: dict[str, object] = {}
        self._lock = threading.Lock()
        self.records: dict[Product, OutputRecord] = {}
        """Of the products that are known to be complete."""
        self.lease: WriteLease | None = None
        self._has_fenced = False
        self.is_new = "batch_id" not in self._entries
        origin = _describe_origin(self._directory) if store and self._directory else None
        if self.is_new or _is_copy(origin, self._entries.get("origin")):
            self._write_entries({"batch_id": secrets.token_hex(6), "origin": origin, "report_key": None})
        elif origin != self._entries.get("origin"):
            self._write_entries({"origin": origin})
        self.id: str = self._entries["batch_id"]
        self._batch_id_key = f"batch_id/{plan.shared_id}"
        self.batch_id: str = self.id
        """The cluster chooses that of a batch in parts, at the run's first report."""
        if plan.part_count > 1:
            self.batch_id = self._entries.get(self._batch_id_key, plan.shared_id)

    @property
    def name_prefix(self) -> str:
        """Starts the name of each matrix and job that belongs to this ledger alone."""
        return f"batch-{self.id}-"

    def replace_id(self) -> None:
        """Leave `id`, with its jobs and matrices, to a copy of this ledger that has used it since."""
        old_id, self.id = self.id, secrets.token_hex(6)
        self._write_entries({"batch_id": self.id})
        if self.batch_id == old_id:
            self.batch_id = self.id

    def record_started_run(self, run_id: str) -> None:
        """Call it before the run's first report, so that the cluster knows no run that the ledger lacks."""
        self._write_entries({f"run/{run_id}": True, "report_key": None})
        self.create_lease(run_id)

    def create_lease(self, run_id: str) -> None:
        if self._directory and self._store and not self.lease:
            self.lease = WriteLease(self._directory, self._store, run_id)

    def has_unfenced_leases(self) -> bool:
        """A lease that appears after `fence_other_runs` is a later run's, and does not count."""
        return bool(self._store and not self._has_fenced and list_unfenced_leases(self._store))

    def verify_lease(self) -> None:
        """Raise TakeoverError unless this run may still write outputs."""
        if self.lease:
            self.lease.verify_ownership()

    def fence_other_runs(self, products: Sequence[Product]) -> bool:
        """Stop their writes. Return whether the earlier results of `is_complete` still hold."""
        had_other_lease = self.lease and self.lease.revoke_others(
            _list_file_names(products), self._list_unplanned_files()
        )
        self._has_fenced = True
        if (had_other_lease or self.has_other_stores) and not self._are_records_current(not had_other_lease):
            return False
        return not self.has_new_records(products)

    def abort_reassigned_writes(self, products: Sequence[Product]) -> bool:
        """Abort other parts' writes of `products`, which a change of the models may have moved to this part.

        It needs no lease. Return whether the earlier results of `is_complete` still hold.
        """

        def verify_no_later_run() -> None:
            if self.has_unfenced_leases():
                raise TakeoverError("the pending write may belong to a later run of this part")

        if self._has_fenced or not self.has_other_stores:
            return True
        assert self._directory
        directory = self._directory.copy_with_write_check(verify_no_later_run)
        with contextlib.suppress(TakeoverError):
            directory.abort_writes(_list_file_names(products))
        return self._are_records_current(allows_absent=True)

    def _are_records_current(self, allows_absent: bool) -> bool:
        """`allows_absent` detects only replaced outputs, since another program may be moving them away."""

        def is_current(product: Product) -> bool:
            if not allows_absent:
                return self.is_complete(product)
            if self.is_complete(product) or not (status := self._get_status(product)):
                return True
            record = self.records[product]  # Only its metadata file may have been moved.
            return (
                record.version == _compute_version(product.output_keys.local, status)
                and record.digest == _hash_output(status, [record])[1]
                and status.location.name.endswith(TEXT_SUFFIXES)
                and not read_metadata(status.location)
            )

        return all(list(map_in_threads(is_current, list(self.records))))

    def _list_unplanned_files(self) -> set[str]:
        """Return the names of recorded outputs that no part of this batch has, with their metadata files."""
        keys = (key for entries in self._all_entries for key in list(entries))
        names = {key.removeprefix("output/") for key in keys if key.startswith("output/")}
        return _add_metadata_names(names - self._output_names)

    def get_output_location(self, product: Product) -> Location:
        """A write to it needs the lease."""
        assert self._directory
        return (self._directory / product.output_name).copy_with_write_check(self.verify_lease)

    def has_run(self, run_id: str) -> bool:
        """Return whether the run started in this directory, possibly after this ledger was opened."""
        key = f"run/{run_id}"
        return key in self._entries or bool(
            self._directory and any(key in entries for entries in read_current_stores(self._directory))
        )

    def has_new_records(self, products: Iterable[Product]) -> bool:
        """Return whether another run has recorded one of `products` since this ledger was opened."""
        stores = read_current_stores(self._directory) if self._directory else []
        return any(self._find_new_records(stores, product) for product in products)

    def _find_new_records(self, stores: list[Entries], product: Product) -> list[OutputRecord]:
        known_records = _find_records(self._all_entries, product)
        return [record for record in _find_records(stores, product) if record not in known_records]

    def _delete_if_overwritten(self, product: Product) -> None:
        """If the later run could not abort a write in flight, that write may have replaced its output."""
        assert self._directory and self.lease
        stores = read_current_stores(self._directory)
        if any(self.lease.fence_key in entries for entries in stores):
            return
        # A run writes no new record for an output that it skips as complete.
        records = self._find_new_records(stores, product) or _find_records(stores, product)
        records = [record for record in records if record.portable_key != product.output_keys.portable]
        if records and (status := self._get_status(product)):
            file_key = _compute_file_key(status, _hash_output(status, records)[1])
            if all(record.file_key != file_key for record in records):
                status.location.delete_file()

    def record_batch_id(self, batch_id: str, run_id: str) -> None:
        """Also write `id` again: a concurrent first run may have written its own before it was refused.

        `run_id` is repeated so that the loss of one file does not make this ledger look like a clone.
        """
        entries = {self._batch_id_key: batch_id} if batch_id != self.batch_id else {}
        self._write_entries(entries | {"batch_id": self.id, f"run/{run_id}": True})
        self.batch_id = batch_id

    @property
    def spool_directory(self) -> Location:
        assert self._store
        return self._store.spool_directory

    @property
    def report_key(self) -> object:
        """Identifies the last run's final report to the cluster, if all of that run's products succeeded."""
        return self._entries.get("report_key")

    @property
    def has_other_stores(self) -> bool:
        """Whether a run with another `part` has used this directory."""
        return len(self._all_entries) > 1

    def record_report_key(self, report_key: str) -> None:
        self._write_entries({"report_key": report_key})

    def record_finished_run(self, run_id: str, plan: BatchPlan) -> None:
        if plan.part_count > 1:
            self.write_records()
            run = [run_id, *plan.options.part, len(self.records)]
            records_key = _compute_records_key(self._entries, plan.products)
            self._write_entries(
                {"finished_run": run, _get_finished_run_key(plan): [run_id, plan.part_index, records_key]}
            )

    def list_runs_with_lost_outputs(self, plan: BatchPlan) -> list[str]:
        """Return the IDs of other parts' finished runs whose outputs here were deleted or replaced.

        The stores were read before this listing, so a run that finishes in between is not returned.
        """
        if self._directory is None or plan.part_count == 1:
            return []
        names = {location.name for location in self._directory.list_children()}
        indexes = {item: index % plan.part_count for index, item in enumerate(plan.weights)}
        counts = Counter(indexes[item.weights] for item in plan.other_products if item.output_name in names)
        runs = (entries["finished_run"] for entries in self._all_entries[1:] if "finished_run" in entries)
        run_ids = [
            run_id
            for run_id, index, part_count, output_count in runs
            if part_count == plan.part_count and counts[index] < output_count
        ]
        for entries in self._all_entries[1:]:
            if run := entries.get(_get_finished_run_key(plan)):
                run_id, index, records_key = run
                products = [item for item in plan.other_products if indexes[item.weights] == index]
                if records_key != _compute_records_key(entries, products) or any(
                    self._is_replaced(entries, item) for item in products
                ):
                    run_ids.append(run_id)
        return run_ids[-MAX_PART_COUNT:]

    def _is_replaced(self, entries: Entries, product: Product) -> bool:
        """Return whether `entries` record an output of the current inputs that another run has replaced."""
        keys = [record.portable_key for record in _find_records([entries], product)]
        return product.output_keys.portable in keys and self._is_outdated(
            product, _find_records(self._all_entries, product)
        )

    def is_complete(self, product: Product) -> bool:
        """Return whether the output is the unchanged product of the current inputs and options.

        No record of version 0.3.0 or earlier counts, because those versions misread some inputs.
        """
        records = _find_records(self._all_entries, product)
        if records and (status := self._get_status(product)):
            version = _compute_version(product.output_keys.local, status)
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
        portable_key = product.output_keys.portable
        if all(record.portable_key == portable_key for record in records):
            return False
        if (status := self._get_status(product)) is None:
            return False
        file_key = _compute_file_key(status, _hash_output(status, records)[1])
        if keys := [record.portable_key for record in records if record.file_key == file_key]:
            return portable_key not in keys
        return any(record.file_key is None for record in records)

    def record_output(self, product: Product, error_bound: float, fractional_bits: int) -> None:
        record = OutputRecord(None, error_bound, fractional_bits)
        if status := self._get_status(product):
            keys, (stamp, digest) = product.output_keys, _hash_output(status, ())
            record = record._replace(
                version=_compute_version(keys.local, status),
                file_key=_compute_file_key(status, digest),
                portable_key=keys.portable,
                stamp=stamp,
                digest=digest,
            )
        try:
            self.verify_lease()  # Otherwise `record` may describe a later run's file.
        except TakeoverError:
            self._delete_if_overwritten(product)
            raise
        self._add_record(product, record)

    def _add_record(self, product: Product, record: OutputRecord) -> None:
        self.records[product] = record
        with self._lock:
            self._unwritten_entries[f"output/{product.output_name}"] = self.records[product]

    def record_refusal(self, product: Product, cause: str, variant: str) -> None:
        """A rerun that repeated this product would show workers that it missed the tolerance."""
        entry = [self._compute_verdict_key(product), cause, variant]
        with self._lock:
            self._unwritten_entries[f"refusal/{product.output_name}"] = entry

    def find_refusals(
        self, products: Iterable[Product], get_variant: Callable[[Input], str]
    ) -> dict[Product, str]:
        """Return the cause for each of `products` that would miss the tolerance again."""
        causes = {}
        for product, entries in itertools.product(products, self._all_entries):
            entry = entries.get(f"refusal/{product.output_name}")
            if entry and entry[0] == self._compute_verdict_key(product):
                with contextlib.suppress(InvalidInputError):
                    if entry[2:] == [get_variant(product.features)]:  # The job may have had other scales.
                        causes[product] = entry[1]
        return causes

    def write_records(self) -> None:
        """Make all calls of `record_output` and `record_refusal` durable, with one write."""
        self._write_entries({})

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
    """On a local disk, lock the part, and remove the partial files that a killed run of it left."""
    if (directory := plan.output_directory) is None:
        yield Ledger(plan)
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
        store = LedgerStore(directory, plan.options.part)
        ledger = Ledger(plan, store)
        try:
            yield ledger
        finally:
            ledger.write_records()
            if ledger.lease:
                ledger.lease.delete_file()
        store.merge_files()
