"""What a run does when the cluster refuses its report because of another run.

The cluster knows which runs are alive, and the ledger knows which of them started in this output directory.
"""

import time

from privmm.client.batch.ledger import Ledger
from privmm.client.batch.plan import BatchPlan
from privmm.client.batch.write_lease import TakeoverError
from privmm.errors import InvalidInputError
from privmm.protocol.batch_api import RunConflict

_POLL_PERIOD_S = 0.5
_MAX_DEAD_RUN_REPORT_COUNT = 2
"""The stored report of a killed run, and one that was in flight."""


class ConcurrentRunError(InvalidInputError):
    """Another process runs the same part in the same output directory."""


class OutdatedLedgerError(ConcurrentRunError):
    """Another run may have written outputs after this one checked them."""


class RunArbiter:
    def __init__(self, plan: BatchPlan, ledger: Ledger) -> None:
        self._directory, self._ledger = plan.output_directory, ledger
        self._sequence_numbers: dict[str, set[int]] = {}
        self.ignored_run_ids: list[str] = []
        self.has_waited = False
        self.started_at: float | None = None
        """The cluster's time of this run's first stored report."""

    def resolve_conflict(self, conflict: RunConflict) -> None:
        """Return when the report may be sent again, or raise ConcurrentRunError."""
        assert self._directory
        other = conflict.part.progress
        has_same_ledger_id = other.ledger_id == self._ledger.id
        has_same_directory = self._ledger.has_run(other.run_id)
        # On one host, the file lock that this run holds proves that the other run has ended.
        is_locked_out = conflict.has_same_destination and not self._directory.is_remote
        if self.started_at is not None:
            if conflict.part.started_at > self.started_at and (has_same_ledger_id or has_same_directory):
                raise TakeoverError(
                    f"another privmm process took over this part in {self._directory} "
                    "after the lease of this run expired. Run the batch again, to check its outputs"
                )
        elif not has_same_directory:
            if has_same_ledger_id:
                self._ledger.replace_id()
        elif other.state == "running" and not is_locked_out:
            numbers = self._sequence_numbers.setdefault(other.run_id, set())
            numbers.add(other.sequence_number)
            if len(numbers) > _MAX_DEAD_RUN_REPORT_COUNT:
                raise ConcurrentRunError(
                    f"another privmm process runs this part in {self._directory}: "
                    "stop it, or choose another part"
                )
            self.has_waited = True
            time.sleep(_POLL_PERIOD_S)
            return
        self.ignored_run_ids.append(other.run_id)
