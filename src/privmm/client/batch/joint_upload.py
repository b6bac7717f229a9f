"""The upload of one matrix by all parts of a batch, so that no single link delays the first job.

Slice i is every part_count-th row block from block i. The part that has claimed the matrix opens the upload,
and invites each running part to send its slice. The invitation and the parts' receipts are small matrices,
which are deleted with the group. That part itself sends every slice that no running part has claimed.
"""

import dataclasses
import time
from collections.abc import Callable, Collection
from contextlib import AbstractContextManager, suppress
from typing import TypeVar

import msgspec
import numpy as np

from privmm.chunks.manifests import Matrix
from privmm.chunks.statistics import ChunkReceipt
from privmm.client.batch.inputs import Input, compute_key
from privmm.client.batch.matrices import LIFETIME_S, get_stored_size
from privmm.client.core import CoreClient
from privmm.client.pairing import read_manifest
from privmm.client.upload import ChunkSender, Upload, UploadSource
from privmm.errors import PrivmmError
from privmm.protocol.batch_api import PartStatus

POLL_PERIOD_S = 0.25

MessageT = TypeVar("MessageT")


class _Invitation(msgspec.Struct):
    upload_id: str
    part_indexes: set[int]


@dataclasses.dataclass
class JointUpload:
    client: CoreClient
    item: Input
    part: tuple[int, int]
    open_source: Callable[[], AbstractContextManager[UploadSource]]
    create_name: Callable[..., str]
    """Returns the name of the message that its arguments identify."""
    claim_upload: Callable[[str], AbstractContextManager[bool]]
    list_running_parts: Callable[[], list[PartStatus]]
    uploaded_sizes: list[int]
    _answered_upload_id: str | None = None

    def upload_matrix(self, name: str) -> Matrix:
        indexes = {part.index for part in self.list_running_parts()} - {self.part[0]}
        with (
            self.open_source() as source,
            Upload(self.client._connection, source.value_bits, name, False, prefers_local=True) as upload,
        ):
            self._write_message(self.create_name("invitation"), _Invitation(upload.id, indexes))
            row_count = self._send_slices(upload, source, set(range(self.part[1])) - indexes)
            upload.wait_for_receipts()
            if missing_indexes := [index for index in indexes if not self._add_slice(upload, index)]:
                with self.open_source() as reopened:
                    self._send_slices(upload, reopened, missing_indexes)
            self.item.verify_key()
            fields = source.get_fields() | {"public": self.item.options["public"], "ttl_s": LIFETIME_S}
            matrix = upload.commit((row_count, source.column_count), source.get_labels(), **fields)
        self.uploaded_sizes.append(get_stored_size(matrix))
        return matrix

    def send_invited_slice(self) -> None:
        """Do nothing without a new invitation."""
        index, invitation = self.part[0], self._read_message(self.create_name("invitation"), _Invitation)
        if not invitation or invitation.upload_id == self._answered_upload_id:
            return
        upload_id = self._answered_upload_id = invitation.upload_id
        if index in invitation.part_indexes:
            with self.claim_upload(compute_key(upload_id, index)), self.open_source() as source:
                sender = ChunkSender(
                    self.client._connection, upload_id, source.value_bits, prefers_local=True
                )
                self._send_slices(sender, source, [index])
                self.item.verify_key()
                self._write_message(self.create_name(upload_id, index), sender.wait_for_receipts())

    def _send_slices(self, sender: ChunkSender, source: UploadSource, indexes: Collection[int]) -> int:
        """Return the row count of `source`."""
        return sum(map(len, sender.send_blocks(source, lambda index: index % self.part[1] in indexes)))

    def _add_slice(self, upload: Upload, index: int) -> bool:
        """Wait while part `index` sends its slice. Return whether it has."""
        key = compute_key(upload.id, index)
        while True:
            # The part writes its receipts before it releases its claim.
            is_claimed = any(key in part.progress.claimed_keys for part in self.list_running_parts())
            receipts = self._read_message(self.create_name(upload.id, index), list[ChunkReceipt])
            if receipts is not None or not is_claimed:
                upload.add_receipts(receipts or ())
                return receipts is not None
            time.sleep(POLL_PERIOD_S)

    def _write_message(self, name: str, message: object) -> None:
        values = np.frombuffer(msgspec.json.encode(message), np.int8).reshape(-1, 1)
        self.client.upload(values, name=name, overwrite=True, ttl_s=LIFETIME_S)

    def _read_message(self, name: str, message_type: type[MessageT]) -> MessageT | None:
        """Return None if it is absent or unreadable, which costs only time."""
        connection = self.client._connection
        with suppress(PrivmmError):
            manifest, _ = read_manifest(connection, name)
            data = connection.run(connection.transport.chunks.read_bytes(manifest.chunks))
            return msgspec.json.decode(data, type=message_type)
        return None
