"""Uploads and stored matrices."""

import re
import secrets
import time
from collections.abc import Mapping
from functools import partial

import msgspec
from aiohttp import web

from privmm.chunks.copies import COPIES_PATH, ChunkLostError, CopyQuery, confirm_copies, list_local_copies
from privmm.chunks.manifests import CommitRequest, Manifest, Matrix, UploadReply
from privmm.chunks.owners import get_owner_index
from privmm.coordinator.api.monitoring.data_audit import add_data_audit_record, record_read
from privmm.coordinator.api.routing import Call, LimitError, NotFoundError, RouteTable, project_record
from privmm.coordinator.api.upload_checks import check_manifest, compute_statistics
from privmm.errors import ClusterUnavailableError, InvalidInputError
from privmm.metadata.catalog import Catalog
from privmm.metadata.deletion_records import DeletionRecord
from privmm.metadata.records import (
    CoordinatorRecord,
    JobRecord,
    MatrixNameRecord,
    MatrixRecord,
    RequestRecord,
    UploadRecord,
)
from privmm.metadata.transactions import (
    ANSWERED_MESSAGE,
    Attempt,
    ConflictError,
    Transaction,
    run_transaction,
)
from privmm.protocol.api import (
    MATRIX_ID_PATTERN,
    MAX_MATRIX_COUNT,
    MAX_UPLOAD_COUNT,
    UPLOAD_LIFETIME_S,
    UploadRequest,
    check_name,
)

COPYING_TIMEOUT_S = 8.0
"""A commit reports its progress after this long, so that a client sees two reports within its timeout."""

routes = RouteTable()


class _HolderChangedError(Exception):
    """A holder has registered again since it confirmed its copies, possibly with another disk."""


def find_matrix(transaction: Transaction, name_or_id: str) -> MatrixRecord | None:
    # A name is released in the transaction that marks its matrix as deleted, so one comparison covers both.
    name_record = transaction.catalog.get(MatrixNameRecord, name_or_id)
    record = transaction.get(MatrixRecord, name_record.matrix_id if name_record else name_or_id)
    return None if record is None or record.is_deleted else record


def require_matrix(transaction: Transaction, name_or_id: str) -> MatrixRecord:
    if record := find_matrix(transaction, name_or_id):
        return record
    raise NotFoundError(f"matrix {name_or_id!r} does not exist or was deleted: upload it first")


def mark_deleted(transaction: Transaction, record: MatrixRecord) -> None:
    """Release the name and refuse new jobs. Housekeeping removes the data once no job needs it."""
    transaction.put(record.id, msgspec.structs.replace(record, is_deleted=True))
    transaction.delete(MatrixNameRecord, record.name)  # Also if absent: a full store takes only deletions.


def list_visible_matrices(catalog: Catalog) -> list[MatrixRecord]:
    records = catalog.get_all(MatrixRecord).values()
    return [record for record in records if not record.is_deleted and record.source_id is None]


def get_coordinators(catalog: Catalog) -> list[CoordinatorRecord]:
    return list(catalog.get_all(CoordinatorRecord).values())


def _find_replaced_matrix(transaction: Transaction, name: str | None, overwrite: bool) -> MatrixRecord | None:
    if name is None:
        return None
    if re.fullmatch(MATRIX_ID_PATTERN, check_name("name", name)):
        raise InvalidInputError(f"name {name!r} has the form of a matrix ID: choose another")
    if transaction.get(MatrixNameRecord, name) is None:
        return None
    if not overwrite:
        raise ConflictError(
            f"a matrix named {name!r} already exists: choose another name, delete it, or set overwrite"
        )
    return require_matrix(transaction, name)


def _require_upload(transaction: Transaction, matrix_id: str) -> UploadRecord:
    if upload := transaction.get(UploadRecord, matrix_id):
        return upload
    raise _create_upload_error(matrix_id)


def _create_upload_error(matrix_id: str) -> NotFoundError:
    return NotFoundError(f"upload {matrix_id} does not exist or has expired: upload the matrix again")


def _delete_upload(transaction: Transaction, matrix_id: str, upload: UploadRecord) -> None:
    transaction.delete(UploadRecord, matrix_id)
    if upload.request_name is not None:
        transaction.delete(RequestRecord, upload.request_name)


@routes.add("POST", "/v1/uploads", compares_admission=True)
async def create_upload(call: Call, body: UploadRequest) -> UploadReply:
    """Start an upload, and return its new matrix ID and the coordinators that take its chunks."""
    return UploadReply(await open_upload(call, body, call.get_attempt()), get_coordinators(call.api.catalog))


async def open_upload(call: Call, body: UploadRequest, attempt: Attempt | None) -> str:
    # No caller chooses an ID. One that was used before could name collected chunks, or old sharings.
    catalog, new_id = call.api.catalog, f"m-{secrets.token_hex(16)}"
    request_name = None if attempt is None else f"{attempt.request_id}-upload"

    def build(transaction: Transaction) -> str:
        call.compare_admission(transaction)
        if request_name is not None and (earlier := transaction.get(RequestRecord, request_name)):
            return earlier.matrix_id
        if transaction.get(UploadRecord, new_id):
            return new_id
        _find_replaced_matrix(transaction, body.name, body.overwrite)
        if len(catalog.get_all(UploadRecord)) >= MAX_UPLOAD_COUNT:
            raise LimitError(f"the cluster has {MAX_UPLOAD_COUNT} open uploads, its limit: retry later")
        if len(catalog.get_all(MatrixRecord)) >= MAX_MATRIX_COUNT:
            raise LimitError(f"the cluster holds {MAX_MATRIX_COUNT} matrices, its limit: delete some")
        expires_at = time.time() + UPLOAD_LIFETIME_S
        transaction.put(new_id, UploadRecord(expires_at=expires_at, request_name=request_name))
        if request_name is not None:
            transaction.put(request_name, RequestRecord(expires_at=expires_at, matrix_id=new_id))
        return new_id

    return await run_transaction(catalog, build, attempt)


@routes.add("POST", "/v1/uploads/{matrix_id}/renew")
async def renew_upload(call: Call, matrix_id: str) -> None:
    """Protect an upload's chunks from collection for another hour."""

    def build(transaction: Transaction) -> None:
        upload = _require_upload(transaction, matrix_id)
        transaction.put(
            matrix_id, msgspec.structs.replace(upload, expires_at=time.time() + UPLOAD_LIFETIME_S)
        )

    await run_transaction(call.api.catalog, build)


@routes.add("POST", "/v1/uploads/{matrix_id}/commit", compares_admission=True)
async def commit_upload(call: Call, matrix_id: str, body: CommitRequest) -> Matrix:
    """Turn an upload into a durable matrix. The statistics and holders are determined again."""
    check_manifest(matrix_id, body)
    catalog = call.api.catalog
    if catalog.get(UploadRecord, matrix_id) is None:
        await catalog.synchronize()
    while catalog.get(UploadRecord, matrix_id):
        revisions = {
            name: catalog.get_revision(CoordinatorRecord, name) for name in catalog.get_all(CoordinatorRecord)
        }
        try:
            verified = await _verify_commit(call, body)
            return project_record(
                await call.commit(partial(_store_matrix, call, matrix_id, verified, revisions)), Matrix
            )
        except _HolderChangedError:
            continue
        except ChunkLostError as error:
            await catalog.synchronize()
            if catalog.get(UploadRecord, matrix_id):
                raise web.HTTPGone(text=f"{error}. Upload the matrix again") from error
    if record := catalog.get(MatrixRecord, matrix_id):
        return project_record(record, Matrix)
    attempt = call.get_attempt()
    if attempt and (outcome := catalog.get(RequestRecord, attempt.request_id)) and not outcome.is_refused:
        raise ConflictError(f"{ANSWERED_MESSAGE}: the matrix was stored, and then replaced or deleted")
    raise _create_upload_error(matrix_id)


async def _verify_commit(call: Call, body: CommitRequest) -> CommitRequest:
    context, count = call.api.context, len(body.chunks)
    # Only a caller with a request ID retries. A .npy upload would have to send its body again.
    timeout_s = COPYING_TIMEOUT_S if call.request.method == "POST" and call.get_attempt() else None
    chunks = tuple(await confirm_copies(context, body.chunks + body.label_chunks, timeout_s))
    statistics = await compute_statistics(context.chunks, chunks[:count], body.receipts, body.value_bits)
    return msgspec.structs.replace(
        body, chunks=chunks[:count], label_chunks=chunks[count:], statistics=statistics
    )


def _store_matrix(
    call: Call, matrix_id: str, body: CommitRequest, revisions: Mapping[str, int], transaction: Transaction
) -> MatrixRecord:
    """`revisions` are those of the coordinators' registrations from before `body` was verified."""
    call.compare_admission(transaction)
    if record := transaction.get(MatrixRecord, matrix_id):
        return record
    _delete_upload(transaction, matrix_id, _require_upload(transaction, matrix_id))
    for name in {name for chunk in body.chunks + body.label_chunks for name in chunk.holders}:
        transaction.get(CoordinatorRecord, name)
        if transaction.expected[CoordinatorRecord, name] != revisions.get(name, 0):
            raise _HolderChangedError
    if replaced := _find_replaced_matrix(transaction, body.name, body.overwrite):
        mark_deleted(transaction, replaced)
        add_data_audit_record(call, transaction, "delete", replaced)
    fields = msgspec.structs.asdict(body)
    fields["name"] = body.name or matrix_id
    del fields["overwrite"], fields["receipts"], fields["ttl_s"]
    now = time.time()
    has_lost_source = body.source_id and transaction.get(MatrixRecord, body.source_id) is None
    expires_at = now if has_lost_source else body.ttl_s and now + body.ttl_s
    record = MatrixRecord(id=matrix_id, created_at=now, expires_at=expires_at, **fields)
    transaction.put(matrix_id, record)
    if body.name is not None:
        transaction.put(body.name, MatrixNameRecord(matrix_id=matrix_id))
    # Each attempt of a .npy upload has its own matrix ID, so a retry needs this record to find the matrix.
    if call.request.method == "PUT" and (attempt := call.get_attempt()):
        request = RequestRecord(expires_at=attempt.expires_at, matrix_id=matrix_id)
        transaction.put(f"{attempt.request_id}-matrix", request)
    return record


def find_committed_matrix(call: Call) -> MatrixRecord | None:
    """Return the matrix that an attempt of this .npy upload has stored, unless it was deleted since."""
    attempt, catalog = call.get_attempt(), call.api.catalog
    request = catalog.get(RequestRecord, f"{attempt.request_id}-matrix") if attempt else None
    return find_matrix(Transaction(catalog), request.matrix_id) if request else None


@routes.add("POST", COPIES_PATH)
async def list_copies(call: Call, body: CopyQuery) -> dict[str, int]:
    """Report the sizes of chunk files on this coordinator's own disk."""
    if body.owner_ids and not call.is_from_coordinator:
        # A chunk's ID suffices to read it, so a client gets only those of audited matrices and products.
        catalog, owner_ids = call.api.catalog, set(body.owner_ids)
        await catalog.synchronize()
        owners: dict[str, JobRecord | MatrixRecord] = {
            job.run_id: job for job in catalog.get_all(JobRecord).values() if job.run_id in owner_ids
        }
        owners |= {name: item for name in owner_ids if (item := catalog.get(MatrixRecord, name))}
        for owner in owners.values():
            await record_read(call, owner)
        body = CopyQuery(body.chunk_ids, tuple(owners))
    try:
        if body.checkpoint_revision and call.is_from_coordinator:
            await call.api.context.save_checkpoint(body.checkpoint_revision)
            return {}
        return await list_local_copies(call.api.context.chunks, body)
    except OSError as error:
        raise ClusterUnavailableError(
            f"the disk of {call.api.context.config.name} failed: {error}"
        ) from error


@routes.add("DELETE", "/v1/uploads/{matrix_id}")
async def abort_upload(call: Call, matrix_id: str) -> None:
    """Abandon an upload, so that its chunks are collected."""

    def build(transaction: Transaction) -> None:
        if upload := transaction.get(UploadRecord, matrix_id):
            _delete_upload(transaction, matrix_id, upload)
        elif (
            re.fullmatch(MATRIX_ID_PATTERN, matrix_id)
            and transaction.get(MatrixRecord, matrix_id) is None
            and matrix_id not in get_owner_index(call.api.catalog).deleted_ids
        ):  # It was opened on an earlier store, and its client may have sent chunks since.
            transaction.put(secrets.token_hex(8), DeletionRecord(owner_ids=(matrix_id,)))

    await run_transaction(call.api.catalog, build)


@routes.add("GET", "/v1/matrices")
async def list_matrices(call: Call) -> list[Matrix]:
    """List matrices, oldest first."""
    await call.api.catalog.synchronize()
    records = list_visible_matrices(call.api.catalog)
    return await call.project_records(records, Matrix, lambda record: record.created_at)


@routes.add("GET", "/v1/matrices/{name}")
async def get_matrix(call: Call, name: str) -> Matrix:
    """Describe a matrix, given its name or ID."""
    await call.api.catalog.synchronize()
    return project_record(require_matrix(Transaction(call.api.catalog), name), Matrix)


@routes.add("GET", "/v1/matrices/{name}/manifest")
async def get_matrix_manifest(call: Call, name: str) -> Manifest:
    """List a matrix's chunks."""
    await call.api.catalog.synchronize()
    record = require_matrix(Transaction(call.api.catalog), name)
    await record_read(call, record)
    return Manifest(
        shape=record.shape,
        chunks=record.chunks,
        row_label_chunks=record.label_chunks,
        column_label_chunks=record.label_chunks,
        coordinators=get_coordinators(call.api.catalog),
    )


@routes.add("DELETE", "/v1/matrices/{name}", compares_admission=True)
async def delete_matrix(call: Call, name: str) -> None:
    """Delete a matrix, if it exists. Unfinished jobs keep its data until they end."""

    def build(transaction: Transaction) -> None:
        call.compare_admission(transaction)
        if record := find_matrix(transaction, name):
            mark_deleted(transaction, record)
            add_data_audit_record(call, transaction, "delete", record)

    await call.commit(build)
