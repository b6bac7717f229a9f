"""Why a job makes no progress. Code tests the cause, and users read the description."""

import enum
from typing import NamedTuple

from privmm.metadata.records import JobRecord
from privmm.protocol.batch_api import Bottleneck


class DelayCause(enum.Enum):
    TOO_FEW_WORKERS = enum.auto()
    TOO_FEW_ANSWERS = enum.auto()
    WORKERS_DISCONNECTED = enum.auto()
    NO_FEASIBLE_PLAN = enum.auto()
    PLAN_FAILED = enum.auto()
    STORING_MASKS = enum.auto()
    DISK_SPACE = enum.auto()
    RESULT_SPACE = enum.auto()
    UNREAD_ROWS = enum.auto()
    LOST_ACCESS_CHANGES = enum.auto()


_SHORTAGES = (DelayCause.TOO_FEW_WORKERS, DelayCause.TOO_FEW_ANSWERS)
_FLEET_CAUSES = (*_SHORTAGES, DelayCause.WORKERS_DISCONNECTED, DelayCause.NO_FEASIBLE_PLAN)
_CLIENT_CAUSES = (DelayCause.RESULT_SPACE, DelayCause.UNREAD_ROWS)


class Delay(NamedTuple):
    cause: DelayCause
    description: str

    @property
    def bottleneck(self) -> Bottleneck:
        if self.cause in _CLIENT_CAUSES:
            return "client"
        return "workers" if self.cause in _FLEET_CAUSES else "coordinators"

    def format_clause(self) -> str:
        """Return what follows "the deadline passed" in the job's error."""
        return f"{'with' if self.cause in _SHORTAGES else 'because'} {self.description}"


def get_plan_failure(record: JobRecord) -> Delay | None:
    """Return why a shard gave up the job's last plan."""
    return Delay(DelayCause.PLAN_FAILED, record.retry_cause) if record.retry_cause else None
