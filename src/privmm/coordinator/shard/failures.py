"""What an error on a shard means for its job. No error ends the shard."""

import asyncio
import logging
import math
import time
from collections.abc import Awaitable, Callable
from typing import TypeVar

from privmm.coordinator.messages import PlanFailed
from privmm.errors import ClusterUnavailableError, InvalidInputError, PrivmmError
from privmm.protocol.specs import Run

ResultT = TypeVar("ResultT")
_RETRY_DELAY_S = 0.25
RETRY_TIMEOUT_S = 5.0
_logger = logging.getLogger(__name__)


class ProductRangeError(InvalidInputError):
    """The product does not fit the job's bound, so no plan can succeed."""


async def retry_while_unavailable(
    attempt: Callable[[], Awaitable[ResultT]], timeout_s: float = RETRY_TIMEOUT_S
) -> ResultT:
    """Outlast a failover of the chunk store. After that, the job gives its buffers to others."""
    deadline = math.inf
    while True:
        try:
            return await attempt()
        except ClusterUnavailableError:
            deadline = min(deadline, time.monotonic() + timeout_s)
            if time.monotonic() >= deadline:
                raise
            await asyncio.sleep(_RETRY_DELAY_S)


def describe_failure(run: Run, error: Exception) -> PlanFailed:
    is_expected = isinstance(error, PrivmmError)
    cause = str(error) if is_expected else f"a shard raised {type(error).__name__}; its log has the traceback"
    _logger.warning(
        "plan_failed", exc_info=None if is_expected else error, extra={"run_id": run.run_id, "cause": cause}
    )
    if isinstance(error, ClusterUnavailableError):
        return PlanFailed(run, cause, "retry")
    return PlanFailed(run, cause, "refuse" if isinstance(error, ProductRangeError) else "reshare")
