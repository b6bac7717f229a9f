"""A run's right to write outputs: a file beside its ledger, which a later run revokes.

A writer creates its temporary file or upload, reads its lease, and commits. A later run revokes the lease,
aborts the pending writes, and checks the outputs. So each write precedes that check or fails, on any cluster.
"""

from collections.abc import Set
from contextlib import suppress

from privmm.client.batch.ledger_store import LEASE_SUFFIX, LedgerStore
from privmm.client.formats import Location
from privmm.errors import PrivmmError

_HELD, _REVOKED = b"held", b"revoked"


class TakeoverError(PrivmmError):
    """A later run has the part's lease. Unlike an InvalidInputError, it ends the whole run."""


def _get_fence_key(file: Location) -> str:
    return f"fenced/{file.name}"


def _may_be_held(file: Location) -> bool:
    try:
        return file.read_bytes() != _REVOKED
    except OSError as error:
        return not isinstance(error, FileNotFoundError)


class WriteLease:
    def __init__(self, directory: Location, store: LedgerStore, run_id: str) -> None:
        self._directory, self._store = directory, store
        self._file = store.location / f"{run_id}{LEASE_SUFFIX}"
        self._file.write_bytes(_HELD)
        self._is_released = False
        self.fence_key = _get_fence_key(self._file)
        """The key of the ledger entry of a run that has aborted this run's pending writes.

        The value is False if that run deferred the aborts of outputs outside its plan.
        """

    def verify_ownership(self) -> None:
        with suppress(FileNotFoundError):
            if self._file.read_bytes() == _HELD:
                return
        if self._is_released:  # After a second interrupt, a writer can outlive its run.
            raise PrivmmError(f"the run has released its lease in {self._directory}")
        raise TakeoverError(
            f"another privmm process took over this part in {self._directory}, or "
            f"{self._store.location.name} was deleted. Run the batch again, to check its outputs"
        )

    def revoke_others(self, output_names: Set[str], unplanned_names: Set[str]) -> bool:
        """Stop other runs from writing `output_names`. Return whether one of them had a lease.

        A revocation also aborts the writes of `unplanned_names`: a later run may find those outputs complete,
        and it then finds no lease that makes it abort their writes. If another part may be running, its
        inputs may include them. The revoked leases then stay unfenced, so a later run aborts those writes.
        """
        files = [file for file in list_unfenced_leases(self._store) if file != self._file]
        self.verify_ownership()
        revoked = []
        for file in files:
            with suppress(PermissionError):  # It may belong to another user.
                file.write_bytes(_REVOKED)  # A credential may be allowed to write and not to delete.
                revoked.append(file)
        directory = self._directory.copy_with_write_check(self.verify_ownership)
        is_fenced = True
        if revoked and unplanned_names:
            is_fenced = not any(map(_may_be_held, self._store.list_disjoint_leases()))
            if is_fenced:
                output_names = output_names | unplanned_names
        if directory.abort_writes(output_names) and revoked:
            self._store.write_entries(dict.fromkeys(map(_get_fence_key, revoked), is_fenced))
        for file in revoked:
            # A lease in another store also covers outputs of other parts.
            if is_fenced and file.parent == self._file.parent:
                with suppress(PermissionError):
                    file.delete_file()
        return bool(files)

    def delete_file(self) -> None:
        """A lease that remains only costs the next run some requests."""
        self._is_released = True
        with suppress(OSError):
            self._file.delete_file()


def list_unfenced_leases(store: LedgerStore) -> list[Location]:
    return [file for file in store.list_overlapping_leases() if not store.entries.get(_get_fence_key(file))]
