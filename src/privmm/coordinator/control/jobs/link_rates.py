"""Probes the coordinators' links before a long batch is planned, because a batch keeps its first code."""

import asyncio
import logging
import math
import time

import aiohttp
import msgspec
import numpy as np
from yarl import URL

from privmm.coordinator.context import Context
from privmm.coordinator.control.jobs.job_table import ActiveJob, JobTable
from privmm.coordinator.control.jobs.write_group import WriteGroup
from privmm.coordinator.shard.link_probe import LINK_PROBE_DURATION_S, LINK_PROBE_ROUTE
from privmm.metadata.link_records import LINK_RATES_NAME, LinkRatesRecord
from privmm.metadata.records import CoordinatorRecord
from privmm.planning.cost_model import LinkRates

_MIN_BATCH_DURATION_S = 20 * LINK_PROBE_DURATION_S
"""The probe adds at most 5% to a batch's time."""
_MAX_AGE_S = 3600.0
_MAX_FLEET_GROWTH_FACTOR = 1.5
"""The links of a smaller fleet may have limited the last probe."""
_RETRY_DELAY_S = 60.0
_TIMEOUT = aiohttp.ClientTimeout(total=3 * LINK_PROBE_DURATION_S)
_HOLD_KEY = "/link-probe"  # No consumer's ID has a slash.
_logger = logging.getLogger(__name__)


class LinkRateKeeper:
    def __init__(self, context: Context, table: JobTable) -> None:
        self._context, self._table = context, table
        self._worker_count = 0
        self._ended_at = -math.inf
        self.is_probe_due = asyncio.Event()

    def hold_for_probe(self, job: ActiveJob, batch_duration_s: float, worker_count: int) -> bool:
        """Return whether the job must wait for a probe. The end of the probe resumes it."""
        record = self._context.catalog.get(LinkRatesRecord, LINK_RATES_NAME)
        is_current = (
            record is not None
            and time.time() < record.measured_at + _MAX_AGE_S
            and worker_count < _MAX_FLEET_GROWTH_FACTOR * record.worker_count
        )
        has_just_probed = time.monotonic() < self._ended_at + _RETRY_DELAY_S
        if is_current or has_just_probed or batch_duration_s < _MIN_BATCH_DURATION_S:
            return False
        self._table.hold_job(job, _HOLD_KEY)
        if not self._worker_count:
            self._worker_count = worker_count
            self.is_probe_due.set()
        return True

    async def run_due_probe(self) -> None:
        if not self._worker_count:
            return
        try:
            await self._store_rates(await self._probe_shards())
        finally:
            self._worker_count, self._ended_at = 0, time.monotonic()
            self._table.resume_jobs(_HOLD_KEY)

    async def _probe_shards(self) -> list[LinkRates]:
        async def probe_shard(record: CoordinatorRecord, index: int) -> LinkRates | None:
            host, port = record.endpoint.host, record.endpoint.get_data_port(index)
            url = URL.build(scheme="https", host=host, port=port, path=LINK_PROBE_ROUTE)
            try:
                async with self._context.chunks.session.post(
                    url, timeout=_TIMEOUT, raise_for_status=True
                ) as response:
                    return msgspec.json.decode(await response.read(), type=LinkRates)
            except (OSError, aiohttp.ClientError) as error:
                _logger.warning("link_probe_failed", extra={"url": str(url), "error": repr(error)})
                return None

        records = self._context.catalog.get_all(CoordinatorRecord).values()
        probes = [probe_shard(record, index) for record in records for index in range(record.shard_count)]
        return [rates for rates in await asyncio.gather(*probes) if rates and min(rates) > 0]

    async def _store_rates(self, samples: list[LinkRates]) -> None:
        if not samples:
            return
        rates = LinkRates(*np.mean(samples, axis=0).tolist())
        _logger.info("links_probed", extra={"shard_count": len(samples), **rates._asdict()})
        group = WriteGroup(self._context, self._table.epoch)
        record = LinkRatesRecord(shard_rates=rates, worker_count=self._worker_count, measured_at=time.time())
        group.put(LINK_RATES_NAME, record)
        await group.commit()
