"""The delivery of one job: obtain its row blocks, write, fsync, rename, record, and acknowledge."""

import tempfile
from collections.abc import Callable, Sequence
from concurrent.futures import CancelledError, ThreadPoolExecutor, wait
from contextlib import closing, suppress
from typing import TYPE_CHECKING, NamedTuple

from privmm.client.batch.ledger import Ledger
from privmm.client.batch.options import BatchProduct
from privmm.client.batch.packed_job import PackedJob, PackScores
from privmm.client.batch.packs import PackedProduct
from privmm.client.batch.plan import BatchPlan, Product
from privmm.client.batch.spool import spool_product
from privmm.client.batch.streamed_job import StreamedJob
from privmm.client.formats.locations import LocalLocation
from privmm.client.formats.parallel import map_in_threads
from privmm.client.formats.suffixes import TEXT_SUFFIXES
from privmm.client.job import Job
from privmm.client.scoring.preparation import Preparer
from privmm.client.transport import NotFoundError
from privmm.errors import InvalidInputError, JobFailedError
from privmm.protocol.api import JobStatus

if TYPE_CHECKING:
    from privmm.client.client import Client

_PRODUCT_ERRORS = (JobFailedError, CancelledError, InvalidInputError)
"""They fail one job's products. Any other error ends the batch."""
_CONSUMER_DELAY_S = 0.02


class Delivery(NamedTuple):
    status: JobStatus | None
    """Only one of the products of a pack has it."""
    failure_cause: str | None
    job_error: str | None = None
    """The cluster's own cause, if the job failed there. Unlike `failure_cause`, it quotes no input."""
    is_spooled: bool = False
    """Whether the product is durable here, and its output is yet to be formatted."""


class Deliverer:
    """Thread-safe."""

    def __init__(self, client: "Client", plan: BatchPlan, ledger: Ledger, preparer: Preparer) -> None:
        self._client, self._plan, self._ledger, self._preparer = client, plan, ledger, preparer

    def deliver_job(self, product: Product, job: Job) -> dict[Product, Delivery]:
        """Deliver a job that streams or has ended. After an exception the job remains, for a rerun."""
        try:
            if isinstance(product, PackedProduct):
                deliveries = self._deliver_pack(product, job)
            else:
                deliveries = [self._deliver_product(product, job)]
        finally:
            self._ledger.write_records()
        if successes := [index for index, item in enumerate(deliveries) if item.failure_cause is None]:
            with suppress(NotFoundError):
                status = job.acknowledge() if isinstance(job, StreamedJob) else job.get_status()
                deliveries[successes[0]] = deliveries[successes[0]]._replace(status=status)
        self._client.delete(job)
        return dict(zip(product.unpack(), deliveries, strict=True))

    def _deliver_pack(self, packed: PackedProduct, job: Job) -> list[Delivery]:
        pack, directory = packed.weights, self._plan.output_directory
        # The disk that holds the outputs has room for their scores. The file has no name.
        with tempfile.TemporaryFile(
            dir=directory.path if isinstance(directory, LocalLocation) else None
        ) as file:
            try:
                scores = PackScores(job, file)
            except _PRODUCT_ERRORS as error:
                return [Delivery(None, str(error), job.info.error)] * len(packed.products)

            def deliver_model(product: Product) -> Delivery:
                columns, model = pack.columns[product.weights], pack.models[product.weights]
                return self._deliver_product(product, PackedJob(scores, columns, model.column_names))

            return list((map_in_threads if directory else _call_consumers)(deliver_model, packed.products))

    def _deliver_product(self, product: Product, job: Job) -> Delivery:
        plan = self._plan
        is_spooled = plan.output_directory is not None and product.output_name.endswith(TEXT_SUFFIXES)
        self._preparer.prepare_job(job, *product.inputs)
        try:
            if is_spooled:
                spool_product(self._ledger, product, job)
            elif plan.output_directory is not None:
                job.save(
                    plan.output_directory / product.output_name,
                    as_float=plan.scoring.as_float,
                    names=product.names,
                )
            elif plan.options.consumer is not None:
                with closing(job.iterate_blocks(as_float=plan.scoring.as_float)) as blocks:
                    plan.options.consumer(BatchProduct(*product.names, job), blocks)
        except _PRODUCT_ERRORS as error:
            return Delivery(None, str(error), job.info.error)
        if not is_spooled:
            self._ledger.record_output(product, job.info.error_bound or 0.0, job.fractional_bits)
        return Delivery(None, None, is_spooled=is_spooled)


def _call_consumers(deliver: Callable[[Product], Delivery], products: Sequence[Product]) -> list[Delivery]:
    """A consumer may wait for another product, so a call that takes long keeps its thread and delays none."""
    futures = []
    with ThreadPoolExecutor(len(products)) as executor:
        for product in products:
            futures.append(executor.submit(deliver, product))
            for future in wait(futures[-1:], _CONSUMER_DELAY_S).done:
                future.result()
    return [future.result() for future in futures]
