"""The upload of one matrix by all parts of a batch, so that no single link delays the first job.

Slice i is every part_count-th row block from block i. The part that has claimed the matrix opens the upload,
and invites each running part to send its slice. The invitation and the parts' receipts are small matrices,
which are deleted with the group. That part itself sends every slice that no running part has claimed.
"""

import time
from collections.abc import Collection
from contextlib import suppress
from typing import TypeVar

import msgspec
import numpy as np

from privmm.chunks.manifests import Matrix
from privmm.chunks.statistics import ChunkReceipt
from privmm.client.batch.inputs import FileInput, Input, compute_key
from privmm.client.batch.matrices import LIFETIME_S, Slot, get_stored_size
from privmm.client.batch.shared_matrices import POLL_PERIOD_S, SharedMatrices
from privmm.client.formats.suffixes import get_suffix
from privmm.client.pairing import read_manifest
from privmm.client.upload import ChunkSender, Upload, UploadSource
from privmm.errors import PrivmmError

MIN_JOINT_UPLOAD_BYTES = 1 << 30

MessageT = TypeVar("MessageT")


class _Invitation(msgspec.Struct):
    upload_id: str
    part_indexes: set[int]


class JointMatrices(SharedMatrices):
    _answered_upload_id: str | None = None

    def _is_joint(self, item: Input) -> bool:
        """Every part reads all rows, which pays only while they are idle, and if a read decodes nothing."""
        is_raw = not isinstance(item, FileInput) or get_suffix(item.source) == ".npy"
        is_large = (item.size_bytes or 0) >= MIN_JOINT_UPLOAD_BYTES
        return self._group_indexes[item] == 0 and is_raw and is_large and not self._preparer.is_active

    def _upload_shared(self, slot: Slot, name: str) -> Matrix:
        if not self._is_joint(slot.item):
            return super()._upload_shared(slot, name)
        indexes = {part.index for part in self._list_running_parts()} - {self._plan.part_index}
        with (
            self._open_slot(slot) as source,
            Upload(self._client._connection, source.value_bits, name, False, prefers_local=True) as upload,
        ):
            self._write_message(self._create_shared_name(slot, "invitation"), _Invitation(upload.id, indexes))
            row_count = self._send_slices(upload, source, set(range(self._plan.part_count)) - indexes)
            upload.wait_for_receipts()
            if missing_indexes := [index for index in indexes if not self._add_slice(slot, upload, index)]:
                with self._open_slot(slot) as reopened:
                    self._send_slices(upload, reopened, missing_indexes)
            slot.item.verify_key()
            fields = source.get_fields() | {"public": slot.item.options["public"], "ttl_s": LIFETIME_S}
            matrix = upload.commit((row_count, source.column_count), source.get_labels(), **fields)
        self.uploaded_sizes.append(get_stored_size(matrix))
        return matrix

    def _assist_upload(self, slot: Slot) -> None:
        index, name = self._plan.part_index, self._create_shared_name(slot, "invitation")
        invitation = self._read_message(name, _Invitation) if self._is_joint(slot.item) else None
        if not invitation or invitation.upload_id == self._answered_upload_id:
            return
        upload_id = self._answered_upload_id = invitation.upload_id
        if index in invitation.part_indexes:
            with self._claim_upload(compute_key(upload_id, index)), self._open_slot(slot) as source:
                sender = ChunkSender(self._client._connection, upload_id, source.value_bits, True)
                self._send_slices(sender, source, [index])
                receipts = sender.wait_for_receipts()
                slot.item.verify_key()
                self._write_message(self._create_shared_name(slot, upload_id, index), receipts)

    def _send_slices(self, sender: ChunkSender, source: UploadSource, indexes: Collection[int]) -> int:
        """Return the row count of `source`."""
        blocks = sender.send_blocks(source, lambda index: index % self._plan.part_count in indexes)
        return sum(map(len, blocks))

    def _add_slice(self, slot: Slot, upload: Upload, index: int) -> bool:
        """Wait while part `index` sends its slice. Return whether it has."""
        key, name = compute_key(upload.id, index), self._create_shared_name(slot, upload.id, index)
        while True:
            # The part writes its receipts before it releases its claim.
            is_claimed = any(key in part.progress.claimed_keys for part in self._list_running_parts())
            receipts = self._read_message(name, list[ChunkReceipt])
            if receipts is not None or not is_claimed:
                upload.add_receipts(receipts or ())
                return receipts is not None
            time.sleep(POLL_PERIOD_S)

    def _write_message(self, name: str, message: object) -> None:
        values = np.frombuffer(msgspec.json.encode(message), np.int8).reshape(-1, 1)
        self._client.upload(values, name=name, overwrite=True, ttl_s=LIFETIME_S)

    def _read_message(self, name: str, message_type: type[MessageT]) -> MessageT | None:
        """Return None if it is absent or unreadable, which costs only time."""
        connection = self._client._connection
        with suppress(PrivmmError):
            manifest, _ = read_manifest(connection, name)
            data = connection.run(connection.transport.chunks.read_bytes(manifest.chunks))
            return msgspec.json.decode(data, type=message_type)
        return None
