"""What a run does when the cluster refuses its report because of another run.

The leases in the output directory show which runs are rivals, and the cluster knows which of them are alive.
"""

import time

from privmm.client.batch.ledger import Ledger
from privmm.client.batch.plan import BatchPlan
from privmm.client.batch.write_lease import ConcurrentRunError, TakeoverError
from privmm.errors import FailureKind
from privmm.protocol.batch_api import RunConflict

_POLL_PERIOD_S = 0.5
_MAX_DEAD_RUN_REPORT_COUNT = 2
"""The stored report of a killed run, and one that was in flight."""


class RunArbiter:
    def __init__(self, plan: BatchPlan, ledger: Ledger) -> None:
        self._directory, self._ledger = plan.output_directory, ledger
        self._sequence_numbers: dict[str, set[int]] = {}
        self.ignored_run_ids: list[str] = []
        self.started_at: float | None = None
        """The cluster's time of this run's first stored report."""

    def resolve_conflict(self, conflict: RunConflict) -> None:
        """Return when the report may be sent again, or raise ConcurrentRunError or TakeoverError."""
        lease = self._ledger.lease
        assert lease
        other = conflict.part.progress
        if self.started_at is not None:
            if conflict.is_successor or conflict.part.started_at > self.started_at:
                raise TakeoverError(
                    f"another privmm process took over this part in {self._directory} "
                    "after the lease of this run expired. Run the batch again, to check its outputs"
                )
        elif conflict.is_successor:
            raise self.create_refusal()
        elif other.run_id not in lease.rival_run_ids:
            if not self._ledger.has_run(other.run_id):  # It ran in a clone of this directory.
                self._ledger.replace_id()
        elif other.state == "running" and not lease.is_locked_out(other.run_id):
            numbers = self._sequence_numbers.setdefault(other.run_id, set())
            numbers.add(other.sequence_number)
            if len(numbers) > _MAX_DEAD_RUN_REPORT_COUNT:
                raise self.create_refusal()
            time.sleep(_POLL_PERIOD_S)
            return
        self.ignored_run_ids.append(other.run_id)

    def create_refusal(self) -> ConcurrentRunError:
        return ConcurrentRunError(
            f"another privmm process runs this part in {self._directory}: stop it, or choose another part",
            kind=FailureKind.CONCURRENT_RUN,
        )
