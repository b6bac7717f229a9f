"""The matrices that a batch keeps on the cluster.

Their names derive from the inputs' keys, so a rerun finds what an interrupted run left.
"""

import contextlib
import math
import re
from collections.abc import Iterable
from typing import TYPE_CHECKING

from privmm.chunks.format import get_item_size
from privmm.chunks.manifests import Matrix
from privmm.client.batch.inputs import Input
from privmm.client.batch.ledger import Ledger
from privmm.client.batch.plan import BatchPlan, Product
from privmm.errors import InvalidInputError

if TYPE_CHECKING:
    from privmm.client.client import Client

LIFETIME_S = 7 * 24 * 3600.0
"""The cluster deletes the matrices and products of a batch that nobody resumes."""


def create_name(prefix: str, label: str, key: str) -> str:
    return f"{prefix}{re.sub(r'[^A-Za-z0-9_.-]', '_', label)[:100]}-{key}"


def get_stored_size(matrix: Matrix) -> int:
    return math.prod(matrix.shape) * get_item_size(matrix.value_bits)


class BatchMatrices:
    """Serves a batch without parts. Threads may call it for different inputs."""

    def __init__(self, client: "Client", plan: BatchPlan, ledger: Ledger) -> None:
        self.uploaded_sizes: list[int] = []
        self._client = client
        self._plan = plan
        self._ledger = ledger
        self._matrices: dict[Input, Matrix] = {}
        self._errors: dict[Input, str] = {}
        self._found_matrices: dict[str, Matrix] = {}

    def recover_matrices(self, products: Iterable[Product]) -> None:
        """Adopt the matrices of an earlier run that are still needed, and delete the others."""
        if not self._ledger.has_cluster_data:
            return
        names = {self._get_name(item) for product in products for item in product.inputs}
        for matrix in self._client.list_matrices():
            if matrix.name in names:
                self._found_matrices[matrix.name] = matrix
            elif matrix.name.startswith(self._ledger.name_prefix):
                self._client.delete(matrix)

    def wait_for_window(self, group_index: int) -> None:
        """Return when the other parts leave room for the group."""

    def sort_uploads(self, inputs: Iterable[Input]) -> list[Input]:
        return list(inputs)

    def store_input(self, item: Input) -> None:
        """Make the input available to `get_matrix`, or its error to `get_error`."""
        if item in self._matrices or item in self._errors:
            return
        try:
            matrix = item.source if isinstance(item.source, Matrix) else self._obtain_matrix(item)
        except InvalidInputError as error:
            self._errors[item] = f"{item.side} {item.name!r}: {error}"
        else:
            self._ledger.record_rounding_error(item, matrix.max_rounding_error)
            self._matrices[item] = matrix

    def get_matrix(self, item: Input) -> Matrix:
        return self._matrices[item]

    def get_error(self, item: Input) -> str | None:
        return self._errors.get(item)

    def restore_if_deleted(self, item: Input) -> bool:
        """Upload the input again if its matrix has expired or was deleted, and return whether it did."""
        if isinstance(item.source, Matrix) or self._client.find_matrix(self._matrices[item].id):
            return False
        with contextlib.suppress(InvalidInputError):
            self._matrices[item] = self._obtain_matrix(item)
            return True
        return False

    def release_group(self, group_index: int) -> None:
        self._delete_matrices(self._plan.groups[group_index].features)

    def release_all(self) -> None:
        self._delete_matrices(list(self._matrices))
        for matrix in self._found_matrices.values():
            self._client.delete(matrix)

    def _get_name(self, item: Input) -> str:
        return create_name(self._ledger.name_prefix, item.name, item.key)

    def _obtain_matrix(self, item: Input) -> Matrix:
        name = self._get_name(item)
        # A killed run's commit may have arrived after this run listed the matrices.
        return self._found_matrices.pop(name, None) or self._upload_input(item, name, overwrite=True)

    def _upload_input(self, item: Input, name: str, overwrite: bool) -> Matrix:
        matrix = self._client.upload(
            item.load_source(), name=name, overwrite=overwrite, ttl_s=LIFETIME_S, **item.options
        )
        if item.has_changed():
            self._client.delete(matrix)
            raise InvalidInputError(f"{item.source} changed while the batch ran")
        self.uploaded_sizes.append(get_stored_size(matrix))
        return matrix

    def _delete_matrices(self, inputs: Iterable[Input]) -> None:
        for item in inputs:
            matrix = self._matrices.pop(item, None)
            if matrix is None and self._found_matrices:
                matrix = self._found_matrices.pop(self._get_name(item), None)
            if matrix is not None and matrix is not item.source:
                self._client.delete(matrix)
