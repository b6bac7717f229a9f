"""The concurrent upload of the two inputs of `Client.multiply`."""

import re
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor, as_completed
from contextlib import ExitStack, contextmanager

from privmm.chunks.manifests import Matrix
from privmm.client.connection import Connection
from privmm.client.formats import MatrixSource, ReadOptions, open_source
from privmm.client.transport import create_path
from privmm.client.upload import upload_source
from privmm.errors import InvalidInputError, PrivmmError
from privmm.protocol.api import check_inner_dimension

TEMPORARY_LIFETIME_S = 24 * 3600.0
"""After this time the cluster deletes what a killed `multiply` left."""


@contextmanager
def _explain_options() -> Iterator[None]:
    try:
        yield
    except InvalidInputError as error:
        if {"fractional_bits", *ReadOptions.__annotations__}.isdisjoint(re.findall(r"\w+", str(error))):
            raise
        raise InvalidInputError(
            f"{str(error).rstrip('.')}. multiply takes fractional_bits for b; "
            "for any other option, pass it the result of client.upload."
        ) from error


def upload_inputs(
    connection: Connection, a: object, b: object, b_fractional_bits: int | None, temporary_paths: list[str]
) -> tuple[Matrix, Matrix]:
    """Upload both inputs concurrently, and add each new matrix's path to `temporary_paths`."""
    has_failed = threading.Event()

    def stop_after_failure(completed_count: int, total_count: int | None) -> None:
        if has_failed.is_set() and completed_count != total_count:
            raise PrivmmError("the upload of the other input failed")

    def upload_input(source: Matrix | MatrixSource) -> Matrix:
        if isinstance(source, Matrix):
            return source
        matrix = upload_source(connection, source, stop_after_failure, ttl_s=TEMPORARY_LIFETIME_S)
        temporary_paths.append(create_path("matrices", matrix.id))
        return matrix

    with _explain_options(), ExitStack() as resources:
        first, second = (
            item
            if isinstance(item, Matrix)
            else resources.enter_context(open_source(item, fractional_bits=bits))
            for item, bits in ((a, None), (b, b_fractional_bits))
        )
        b_row_count = second.shape[0] if isinstance(second, Matrix) else second.row_count
        if b_row_count is not None:
            check_inner_dimension(
                first.shape[1] if isinstance(first, Matrix) else first.column_count, b_row_count
            )
        executor = resources.enter_context(ThreadPoolExecutor(2))
        resources.callback(has_failed.set)
        futures = [executor.submit(upload_input, source) for source in (first, second)]
        for future in as_completed(futures):
            future.result()
        return futures[0].result(), futures[1].result()
