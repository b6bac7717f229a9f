"""The matrices that a batch keeps on the cluster.

Their names derive from the inputs' keys, so a rerun finds what an interrupted run left.
"""

import contextlib
import math
import re
import threading
from collections.abc import Iterable
from typing import NamedTuple

from privmm.chunks.format import get_item_size
from privmm.chunks.manifests import Matrix
from privmm.client.batch.context import BatchContext
from privmm.client.batch.inputs import Input, compute_key
from privmm.client.batch.packs import open_input
from privmm.client.batch.plan import GROUP_BYTES, Product
from privmm.client.formats.names import format_names
from privmm.client.labels import describe_lost_ids
from privmm.client.local_hosts import is_local_host
from privmm.client.upload import UploadSource, upload_source
from privmm.errors import InvalidInputError
from privmm.protocol.batch_api import replace_unprintable

MAX_LABEL_LENGTH = 100
LIFETIME_S = 7 * 24 * 3600.0
"""The cluster deletes the matrices and products of a batch that nobody resumes."""
_MAX_LOCAL_DISK_FRACTION = 2 / 3
"""Of its free space: the largest features whose first copy stays on their part's machine."""


def create_name(prefix: str, label: str, key: str) -> str:
    """A long label is truncated, so the name's own key covers all of it."""
    mark = "…" * (len(label) > MAX_LABEL_LENGTH)
    return f"{prefix}{replace_unprintable(label[:MAX_LABEL_LENGTH])}{mark}-{compute_key(label, key)}"


def split_variant(name: str) -> tuple[str, str]:
    """Return a matrix's name without its variant, and that variant or an empty string."""
    match = re.fullmatch(r"(.*)\+([0-9a-f]+)", name)
    return (match[1], match[2]) if match else (name, "")


def get_stored_size(matrix: Matrix) -> int:
    return math.prod(matrix.shape) * get_item_size(matrix.value_bits)


class Slot(NamedTuple):
    """One matrix. Weights have a variant for each layout of features that they are prepared for."""

    item: Input
    variant: str


class BatchMatrices:
    """Serves a batch without parts. Thread-safe."""

    def __init__(self, context: BatchContext) -> None:
        self._client, self._plan, self._ledger = context.client, context.plan, context.ledger
        self._context, self._preparer = context, context.preparer
        self.uploaded_sizes: list[int] = []
        self._names_by_notice: dict[str, list[str]] = {}
        self._matrices: dict[Slot, Matrix] = {}
        self._errors: dict[Slot, InvalidInputError] = {}
        self._slot_locks: dict[Slot, threading.Lock] = {}
        self._features_by_variant: dict[str, Input] = {}
        self._found_matrices: dict[Input, list[Matrix]] = {}

    def recover_matrices(self, products: Iterable[Product]) -> None:
        """Adopt the matrices of an earlier run that are still needed, and delete the others."""
        if self._ledger.is_new:
            return
        inputs = {item for product in products for item in product.inputs}
        inputs_by_name = {self._get_name(Slot(item, "")): item for item in inputs}
        for matrix in self._client.list_matrices():
            if item := inputs_by_name.get(split_variant(matrix.name)[0]):
                self._found_matrices.setdefault(item, []).append(matrix)
            elif matrix.name.startswith(self._ledger.name_prefix):
                self._client.delete(matrix)

    def find_slots(self, product: Product) -> tuple[Slot, Slot]:
        """Raise InvalidInputError if the features cannot be opened."""
        try:
            features = Slot(product.features, self._context.get_feature_variant(product.features))
            weights = Slot(product.weights, self._preparer.get_variant(product.features))
        except InvalidInputError as error:
            raise product.features.describe_error(error) from error
        for slot in (features, weights):
            self._features_by_variant.setdefault(slot.variant, product.features)
        return features, weights

    def wait_for_window(self, group_index: int) -> None:
        """Return when the other parts leave room for the group."""

    def store_matrix(self, slot: Slot) -> None:
        """Make the matrix available to `get_matrix`, or its error to `get_error`."""
        # The models of a split pack are stored outside their group's turn, so two groups may store one.
        with self._slot_locks.setdefault(slot, threading.Lock()):
            if slot in self._matrices or slot in self._errors:
                return
            item = slot.item
            try:
                matrix = item.source if isinstance(item.source, Matrix) else self._obtain_matrix(slot)
            except InvalidInputError as error:
                self._errors[slot] = item.describe_error(error)
                return
            if not self._preparer.mode.is_scaled:
                self._ledger.record_rounding_error(item, matrix.max_rounding_error)
            self._matrices[slot] = matrix
            if item.side == "features":
                self._record_notice(item, matrix)

    def list_notices(self) -> list[str]:
        return [
            f"The features {format_names(sorted(names))} {notice}."
            for notice, names in sorted(self._names_by_notice.items())
        ]

    def _record_notice(self, features: Input, matrix: Matrix) -> None:
        suffix = f".{self._plan.options.format}" if self._plan.output_directory else None
        if notice := describe_lost_ids(matrix, suffix, bool(self._plan.scoring.missing_weights)):
            self._names_by_notice.setdefault(notice, []).append(features.name)

    def get_matrix(self, slot: Slot) -> Matrix:
        return self._matrices[slot]

    def get_error(self, slot: Slot) -> InvalidInputError | None:
        return self._errors.get(slot)

    def restore_if_deleted(self, slot: Slot) -> bool:
        """Upload the input again if its matrix has expired or was deleted, and return whether it did."""
        if isinstance(slot.item.source, Matrix) or self._client.find_matrix(self._matrices[slot].id):
            return False
        with contextlib.suppress(InvalidInputError):
            self._matrices[slot] = self._obtain_matrix(slot)
            return True
        return False

    def release_group(self, group_index: int) -> None:
        for item in self._plan.groups[group_index].features:
            self._delete_matrices(item)

    def release_all(self) -> None:
        for item in {slot.item for slot in self._matrices} | self._found_matrices.keys():
            self._delete_matrices(item)

    def _get_name(self, slot: Slot) -> str:
        name = create_name(self._ledger.name_prefix, slot.item.name, slot.item.key)
        return f"{name}+{slot.variant}" if slot.variant else name

    def _obtain_matrix(self, slot: Slot) -> Matrix:
        name, found = self._get_name(slot), self._found_matrices.get(slot.item, [])
        for matrix in found:
            if matrix.name == name:
                slot.item.verify_key()
                found.remove(matrix)
                return matrix
        # A killed run's commit may have arrived after this run listed the matrices.
        return self._upload_input(slot, name, overwrite=True)

    def _open_slot(self, slot: Slot) -> contextlib.AbstractContextManager[UploadSource]:
        return open_input(self._preparer, slot.item, self._features_by_variant[slot.variant])

    def _upload_input(self, slot: Slot, name: str, overwrite: bool) -> Matrix:
        item = slot.item
        with self._open_slot(slot) as source:
            matrix = upload_source(
                self._client._connection,
                source,
                name=name,
                overwrite=overwrite,
                public=item.options["public"],
                ttl_s=LIFETIME_S,
                prefers_local=self._plan.part_count > 1 and self._fits_local_disk(item),
                check_source=item.verify_key,
            )
        self.uploaded_sizes.append(get_stored_size(matrix))
        return matrix

    def _fits_local_disk(self, item: Input) -> bool:
        """The parts' weights fill their disks evenly. Only large features are worth a status request."""
        if item.side == "weights" or (size_bytes := item.size_bytes or 0) < GROUP_BYTES:
            return item.side == "weights"
        nodes, run = self._client.get_cluster_status().coordinators, self._client._connection.run
        sizes_bytes = [node.disk_free_bytes for node in nodes if run(is_local_host(node.endpoint.host))]
        return size_bytes <= _MAX_LOCAL_DISK_FRACTION * min(sizes_bytes, default=0)

    def _forget_matrices(self, item: Input) -> list[Matrix]:
        slots = [Slot(item, variant) for variant in list(self._features_by_variant)]
        matrices = [self._matrices.pop(slot) for slot in slots if slot in self._matrices]
        return matrices + self._found_matrices.pop(item, [])

    def _delete_matrices(self, item: Input) -> None:
        for matrix in self._forget_matrices(item):
            if matrix is not item.source:
                self._client.delete(matrix)
