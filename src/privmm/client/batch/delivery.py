"""The delivery of one product: obtain its row blocks, write, fsync, rename, record, and acknowledge."""

from concurrent.futures import CancelledError
from contextlib import closing, suppress
from typing import TYPE_CHECKING, NamedTuple

from privmm.client.batch.ledger import Ledger
from privmm.client.batch.options import BatchProduct
from privmm.client.batch.plan import BatchPlan, Product
from privmm.client.batch.spool import spool_product
from privmm.client.batch.streamed_job import StreamedJob
from privmm.client.formats.suffixes import TEXT_SUFFIXES
from privmm.client.job import Job
from privmm.client.transport import NotFoundError
from privmm.errors import InvalidInputError, JobFailedError
from privmm.protocol.api import JobStatus

if TYPE_CHECKING:
    from privmm.client.client import Client


class Delivery(NamedTuple):
    status: JobStatus | None
    failure_cause: str | None
    job_error: str | None = None
    """The cluster's own cause, if the job failed there. Unlike `failure_cause`, it quotes no input."""
    is_spooled: bool = False
    """Whether the product is durable here, and its output is yet to be formatted."""


def deliver_product(
    client: "Client", plan: BatchPlan, ledger: Ledger, product: Product, job: Job
) -> Delivery:
    """Deliver a job that streams or has ended. After an exception the job remains, for a rerun."""
    is_spooled = plan.output_directory is not None and product.output_name.endswith(TEXT_SUFFIXES)
    try:
        if is_spooled:
            spool_product(ledger, product, job)
        elif plan.output_directory is not None:
            job.save(
                plan.output_directory / product.output_name,
                as_float=plan.scoring.as_float,
                names=product.names,
            )
        elif plan.options.consumer is not None:
            with closing(job.iterate_blocks(as_float=plan.scoring.as_float)) as blocks:
                plan.options.consumer(BatchProduct(*product.names, job), blocks)
    except (JobFailedError, CancelledError, InvalidInputError) as error:
        delivery = Delivery(None, str(error), job.info.error)
    else:
        if not is_spooled:
            ledger.record_output(product, job.info.error_bound or 0.0, job.fractional_bits)
        status = None
        with suppress(NotFoundError):
            status = job.acknowledge() if isinstance(job, StreamedJob) else job.get_status()
        delivery = Delivery(status, None, is_spooled=is_spooled)
    client.delete(job)
    return delivery
