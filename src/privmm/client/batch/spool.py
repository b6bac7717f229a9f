"""Raw products that wait, beside the ledger, to be formatted as text.

The time to format and compress a score depends on its value. If that time set the pace at which a batch takes
blocks, workers would see it in the pace of their tasks. So a product is first saved as .npy, which ends its
job, and is formatted later. A rerun formats what an interrupted run has saved.
"""

import json
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import CancelledError, ThreadPoolExecutor
from contextlib import contextmanager
from typing import Any

import numpy as np
from numpy.typing import NDArray

from privmm.client.batch.inputs import compute_key
from privmm.client.batch.ledger import Ledger
from privmm.client.batch.plan import BatchPlan, Product
from privmm.client.formats import Location, write_matrix
from privmm.client.formats.source import READ_SIZE_BYTES
from privmm.client.job import Job
from privmm.errors import InvalidInputError

_THREAD_COUNT = 2

OutcomeReporter = Callable[[str | None], None]
"""Gets the cause of a failure, or None once the output is complete."""


def _locate_files(ledger: Ledger, product: Product) -> tuple[Location, Location]:
    """Return the file of the values, and that of the keywords of `write_matrix`, which is written last."""
    key = compute_key(product.output_name, product.output_key)
    return ledger.spool_directory / f"{key}.npy", ledger.spool_directory / f"{key}.json"


def spool_product(ledger: Ledger, product: Product, job: Job) -> None:
    values_file, keywords_file = _locate_files(ledger, product)
    ledger.spool_directory.create_directory()
    labels = job.get_labels()
    job.save(values_file, as_float=product.scoring.as_float)
    keywords = {
        "shape": job.shape,
        "row_ids": labels.row_ids,
        "row_id_name": labels.row_id_name,
        "column_names": labels.column_names,
        "fractional_bits": job.fractional_bits,
        "as_float": product.scoring.as_float,
        "error_bound": job.info.error_bound or 0.0,
    }
    keywords_file.write_bytes(json.dumps(keywords).encode())


def recover_spooled_products(ledger: Ledger, products: Sequence[Product]) -> set[Product]:
    """Return those of `products` that an earlier run has spooled, and delete all other files of the spool."""
    if ledger.is_new or not ledger.spool_directory.is_directory():
        return set()
    files = set(ledger.spool_directory.list_children())
    spooled = {product for product in products if files.issuperset(_locate_files(ledger, product))}
    for location in files.difference(*(_locate_files(ledger, product) for product in spooled)):
        location.delete_file()
    return spooled


class TextFormatter:
    """Turns spooled products into outputs, on its own threads."""

    def __init__(self, plan: BatchPlan, ledger: Ledger) -> None:
        self._plan, self._ledger = plan, ledger
        self._executor = ThreadPoolExecutor(_THREAD_COUNT)
        self._error: BaseException | None = None

    def start_output(self, product: Product, report_outcome: OutcomeReporter) -> None:
        """Raise the error of an earlier product, if it concerns all of them."""

        def write_and_report() -> None:
            try:
                report_outcome(self._write_output(product))
            except BaseException as error:
                self._error = self._error or error

        self._raise_if_stopped()
        self._executor.submit(write_and_report)

    @contextmanager
    def finish_outputs(self) -> Iterator[None]:
        """On exit, wait for all outputs. After an error, leave the unfinished ones in the spool."""
        try:
            yield
            self._executor.shutdown()
        except BaseException:
            self._error = CancelledError()
            self._executor.shutdown(cancel_futures=True)
            raise
        self._raise_if_stopped()

    def _raise_if_stopped(self) -> None:
        if self._error:
            raise self._error

    def _write_output(self, product: Product) -> str | None:
        """Return the cause of a failure that concerns only this product."""
        assert self._plan.output_directory
        values_file, keywords_file = _locate_files(self._ledger, product)
        keywords, failure_cause = json.loads(keywords_file.read_bytes()), None
        try:
            write_matrix(
                self._plan.output_directory / product.output_name,
                blocks=self._read_blocks(values_file, keywords["shape"], keywords["as_float"]),
                cohort_name=product.names[0],
                model_name=product.names[1],
                **keywords,
            )
            self._ledger.record_output(product, keywords["error_bound"], keywords["fractional_bits"])
            self._ledger.write_records()
        except InvalidInputError as error:
            failure_cause = str(error)
        keywords_file.delete_file()
        values_file.delete_file()
        return failure_cause

    def _read_blocks(self, location: Location, shape: list[int], as_float: bool) -> Iterator[NDArray[Any]]:
        row_bytes = 8 * shape[1]
        with location.open_input() as file:
            np.lib.format.read_magic(file)
            file.read(int.from_bytes(file.read(2), "little"))  # The header only repeats the shape and dtype.
            while data := file.read(row_bytes * (1 + READ_SIZE_BYTES // max(1, row_bytes))):
                self._raise_if_stopped()
                yield np.frombuffer(data, np.float64 if as_float else np.int64).reshape(-1, shape[1])
