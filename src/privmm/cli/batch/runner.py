"""Uploads, submits and downloads the missing products of a batch, with the three stages overlapped.

Names of matrices and jobs derive from the inputs' keys, so a rerun finds what an interrupted run left.
"""

import re
import threading
from collections import Counter
from collections.abc import Callable, Iterable, Mapping, Sequence
from concurrent.futures import FIRST_EXCEPTION, CancelledError, Future, ThreadPoolExecutor, wait
from contextlib import ExitStack

import msgspec

from privmm.cli.batch.budget import ResultBudget, get_result_size
from privmm.cli.batch.ledger import Ledger
from privmm.cli.batch.plan import InputFile, Product, group_products
from privmm.cli.batch.progress import open_batch_progress
from privmm.cli.inputs import add_flag_hint
from privmm.client import Client, Job, Matrix, as_completed
from privmm.errors import InvalidInputError, JobFailedError

_UPLOAD_THREAD_COUNT = 2
_DOWNLOAD_THREAD_COUNT = 2
_COLLECTION_THREAD_COUNT = 32
_RESULT_TTL_S = 7 * 24 * 3600.0
"""The cluster deletes the products of a batch that nobody resumes."""


class BatchSummary(msgspec.Struct):
    computed_count: int
    skipped_count: int
    failures: Mapping[str, str]
    """The cause, by output file name."""
    fractional_bits: int
    max_rounding_error: float
    max_rounding_file: str


def summarize_batch(
    ledger: Ledger, products: Sequence[Product], missing_count: int, failures: Mapping[str, str]
) -> BatchSummary:
    worst = max((file for item in products for file in item.inputs), key=ledger.get_rounding_error)
    return BatchSummary(
        computed_count=missing_count - len(failures),
        skipped_count=len(products) - missing_count,
        failures=failures,
        fractional_bits=sum(file.options["fractional_bits"] or 0 for file in products[0].inputs),
        max_rounding_error=ledger.get_rounding_error(worst),
        max_rounding_file=worst.path.name,
    )


def _wait_for_all(futures: Iterable[Future[None]]) -> None:
    """Raise the first failure as soon as it occurs."""
    for future in wait(futures, return_when=FIRST_EXCEPTION).done:
        future.result()


class BatchRunner:
    def __init__(
        self,
        client: Client,
        ledger: Ledger,
        products: Sequence[Product],
        *,
        deadline_s: float,
        as_float: bool,
        tolerance: float | None,
        budget: ResultBudget,
    ) -> None:
        self._client = client
        self._ledger = ledger
        self._products = products
        self._deadline_s = deadline_s
        self._as_float = as_float
        self._tolerance = tolerance
        self._matrices: dict[InputFile, Matrix] = {}
        self._budget = budget
        self._use_counts: Counter[InputFile] = Counter()
        """The products of each file that are not yet submitted."""
        self._input_errors: dict[InputFile, str] = {}
        self._failures: dict[str, str] = {}
        self._upload_lock = threading.Lock()
        self._submission_lock = threading.Lock()
        self._uploads = ThreadPoolExecutor(_UPLOAD_THREAD_COUNT)
        self._collections = ThreadPoolExecutor(_COLLECTION_THREAD_COUNT)
        self._downloads = ThreadPoolExecutor(_DOWNLOAD_THREAD_COUNT)
        self._report_outcome: Callable[[str], None]

    def run(self, window: int, total_count: int) -> dict[str, str]:
        """Return the cause of each failed product. An error that concerns all products is raised instead."""
        self._ledger.record_cluster_data(True)
        adopted_jobs = self._recover_records()
        self._use_counts.update(
            file for item in self._products if item not in adopted_jobs for file in item.inputs
        )
        groups = ThreadPoolExecutor(window)
        with open_batch_progress(len(self._products), total_count) as self._report_outcome:
            try:
                futures = []
                for group in group_products(self._products):
                    # Adopted jobs hold cluster space, so they are collected before their group's turn.
                    adoption = self._start_collection(
                        {adopted_jobs[item]: item for item in group if item in adopted_jobs}
                    )
                    unsubmitted = [item for item in group if item not in adopted_jobs]
                    futures.append(groups.submit(self._run_group, group, unsubmitted, adoption))
                _wait_for_all(futures)
            except BaseException:
                self._budget.abort(CancelledError())
                self._client.close()  # Ends the other threads' calls. Acknowledged jobs continue.
                raise
            finally:
                for executor in (groups, self._uploads, self._collections, self._downloads):
                    executor.shutdown(cancel_futures=True)
        self._delete_matrices(list(self._matrices))
        self._ledger.record_cluster_data(False)
        return self._failures

    def _get_matrix_name(self, file: InputFile) -> str:
        return self._create_name(file.stem, file.key)

    def _get_job_id(self, product: Product) -> str:
        return self._create_name(f"{product.features.stem}__{product.weights.stem}", product.job_key)

    def _create_name(self, label: str, key: str) -> str:
        return f"{self._ledger.name_prefix}{re.sub(r'[^A-Za-z0-9_.-]', '_', label)[:100]}-{key}"

    def _recover_records(self) -> dict[Product, Job]:
        """Adopt the matrices and jobs of an earlier run that are still needed, and delete the others."""
        prefix = self._ledger.name_prefix
        products = {self._get_job_id(product): product for product in self._products}
        jobs = {}
        for job in self._client.list_jobs():
            if job.id in products and job.info.state not in ("failed", "cancelled"):
                jobs[products[job.id]] = job
                self._budget.add_existing(get_result_size(job.shape))
            elif job.id.startswith(prefix):
                self._client.delete(job)
        files = {self._get_matrix_name(file): file for file in _list_files(self._products)}
        for matrix in self._client.list_matrices():
            if matrix.name in files:
                self._add_matrix(files[matrix.name], matrix)
            elif matrix.name.startswith(prefix):
                self._client.delete(matrix)
        return jobs

    def _run_group(
        self, group: Sequence[Product], unsubmitted: Sequence[Product], adoption: Future[None]
    ) -> None:
        collections = [adoption]
        with ExitStack() as submission_turn:
            # One group uploads at a time, so that its jobs start as early as the link allows.
            with self._upload_lock:
                pending = self._upload_inputs(unsubmitted)
                submission_turn.enter_context(self._submission_lock)
            while pending:
                count = self._budget.reserve(map(self._get_result_size, pending))
                collections.append(self._start_collection(self._submit_products(pending[:count])))
                pending = pending[count:]
        _wait_for_all(collections)
        self._delete_matrices({product.features for product in group})

    def _upload_inputs(self, products: Sequence[Product]) -> list[Product]:
        """Return the products whose inputs are valid."""
        # Weights go first: if all are invalid, as without --fractional-bits, no large upload is wasted.
        self._upload_files(product.weights for product in products)
        self._upload_files(product.features for product in products if product.weights in self._matrices)
        for product in products:
            if error := self._input_errors.get(product.features) or self._input_errors.get(product.weights):
                self._record_failure(product, error)
        return [product for product in products if product.path.name not in self._failures]

    def _get_result_size(self, product: Product) -> int:
        return get_result_size(
            (self._matrices[product.features].shape[0], self._matrices[product.weights].shape[1])
        )

    def _start_collection(self, products_by_job: Mapping[Job, Product]) -> Future[None]:
        def download_products() -> None:
            with self._budget.abort_on_error():
                _wait_for_all(
                    [
                        self._downloads.submit(self._download_product, products_by_job[job], job)
                        for job in as_completed(products_by_job)
                    ]
                )

        return self._collections.submit(download_products)

    def _upload_files(self, files: Iterable[InputFile]) -> None:
        missing = [file for file in dict.fromkeys(files) if file not in self._matrices]
        _wait_for_all([self._uploads.submit(self._upload_file, file) for file in missing])

    def _upload_file(self, file: InputFile) -> None:
        if file in self._input_errors:
            return
        try:
            # A killed run's commit may have arrived after this run listed the matrices.
            matrix = self._client.upload(
                file.path, name=self._get_matrix_name(file), overwrite=True, **file.options
            )
            if file.has_changed():
                self._client.delete(matrix)
                raise InvalidInputError(f"{file.path} changed while the batch ran")
        except InvalidInputError as error:
            self._input_errors[file] = add_flag_hint(str(error), file.side)
        else:
            self._add_matrix(file, matrix)

    def _add_matrix(self, file: InputFile, matrix: Matrix) -> None:
        self._ledger.record_rounding_error(file, matrix.max_rounding_error)
        self._matrices[file] = matrix

    def _submit_products(self, products: Sequence[Product]) -> dict[Job, Product]:
        """One invalid pair fails a whole submission, so a refused submission is bisected."""
        try:
            jobs = self._client.submit_pairs(
                [(self._matrices[product.features], self._matrices[product.weights]) for product in products],
                job_ids=[self._get_job_id(product) for product in products],
                deadline_s=self._deadline_s,
                tolerance=self._tolerance,
                result_ttl_s=_RESULT_TTL_S,
                expected_use_counts={
                    self._matrices[file]: self._use_counts[file] for file in _list_files(products)
                },
            )
        except InvalidInputError as error:
            if middle := len(products) // 2:
                return self._submit_products(products[:middle]) | self._submit_products(products[middle:])
            self._record_failure(products[0], add_flag_hint(str(error), "features", "weights"))
            self._budget.release(self._get_result_size(products[0]))
            return {}
        self._use_counts.subtract(file for product in products for file in product.inputs)
        return dict(zip(jobs, products, strict=True))

    def _download_product(self, product: Product, job: Job) -> None:
        with self._budget.abort_on_error():
            self._budget.raise_if_aborted()
            try:
                job.save(product.path, as_float=self._as_float)
            except (JobFailedError, CancelledError, InvalidInputError) as error:
                self._record_failure(product, str(error))
            else:
                self._ledger.record_output(product)
                self._report_outcome(f"wrote {product.path.name}")
            self._client.delete(job)
        self._budget.release(get_result_size(job.shape))

    def _record_failure(self, product: Product, cause: str) -> None:
        self._failures[product.path.name] = cause
        self._report_outcome(f"failed {product.path.name}")

    def _delete_matrices(self, files: Iterable[InputFile]) -> None:
        for file in files:
            if matrix := self._matrices.pop(file, None):
                self._client.delete(matrix)


def _list_files(products: Iterable[Product]) -> list[InputFile]:
    return list(dict.fromkeys(file for product in products for file in product.inputs))
