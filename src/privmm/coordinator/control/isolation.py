"""Detects that the workers reach other coordinators but not this one, whose stripes would never finish."""

import asyncio
import logging

from privmm.coordinator.api.reports import gather_reports
from privmm.coordinator.context import Context
from privmm.metadata.access_records import get_policy
from privmm.planning.planner import get_min_recovery_threshold

CHECK_INTERVAL_S = 0.5
MAX_FAILED_CHECK_COUNT = 10
"""Longer than the workers take to connect to a restarted coordinator."""

_logger = logging.getLogger(__name__)


async def monitor_isolation(context: Context) -> None:
    """Keep `membership.is_isolated` current, until cancelled."""
    failed_check_count = 0
    while True:
        await asyncio.sleep(CHECK_INTERVAL_S)
        failed_check_count = failed_check_count + 1 if await _lacks_workers_of_peer(context) else 0
        is_isolated = failed_check_count > MAX_FAILED_CHECK_COUNT
        if is_isolated != context.membership.is_isolated:
            _logger.warning("isolated_from_workers" if is_isolated else "isolation_ended")
            context.membership.is_isolated = is_isolated


async def _lacks_workers_of_peer(context: Context) -> bool:
    threshold = get_policy(context.catalog).collusion_threshold
    min_worker_count = get_min_recovery_threshold(threshold, threshold)
    return len(context.get_telemetry().workers) < min_worker_count and any(
        report.coordinator.connected_worker_count >= min_worker_count and not report.coordinator.is_retiring
        for report in await gather_reports(context)
    )
