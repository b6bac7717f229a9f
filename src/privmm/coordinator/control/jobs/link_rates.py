"""Probes the coordinators' links before a large batch is planned, because a batch keeps its first code.

Only a probe shows whether a batch is long. So a short one comes first, and then a longer one if needed.
"""

import asyncio
import logging
import math
import os
import time
from typing import NamedTuple

import aiohttp
import msgspec
import numpy as np
import psutil
from yarl import URL

from privmm.coordinator.context import Context
from privmm.coordinator.control.jobs.job_table import ActiveJob, JobTable
from privmm.coordinator.control.jobs.write_group import WriteGroup
from privmm.coordinator.shard.link_probe import LINK_PROBE_BYTES_PER_SHARD, LINK_PROBE_ROUTE
from privmm.metadata.link_records import LINK_RATES_NAME, LinkRatesRecord
from privmm.metadata.records import CoordinatorRecord
from privmm.planning.cost_model import LinkRates

_PROBE_FRACTION = 0.04
"""Of the time that a batch's bytes take. A long batch gets the longest probe, if its deadline allows."""
_MIN_PROBE_S, _MAX_PROBE_S = 0.15, 3.0
_MIN_PROBE_GROWTH_FACTOR = 2
"""A probe is repeated only by one that is this many times as long."""
_MIN_BATCH_BYTES_PER_SHARD = 10 * LINK_PROBE_BYTES_PER_SHARD
_MIN_BYTES_PER_SECOND = 1e4
"""A short probe of a thin link may see no byte in one of its phases."""
_MAX_AGE_S = 3600.0
_MAX_FLEET_GROWTH_FACTOR = 1.5
"""The links of a smaller fleet may have limited the last probe."""
_RETRY_DELAY_S = 60.0
_TIMEOUT = aiohttp.ClientTimeout(total=3 * _MAX_PROBE_S)
_HOLD_KEY = "/link-probe"  # No consumer's ID has a slash.
_logger = logging.getLogger(__name__)


class BatchSize(NamedTuple):
    """As the planner estimates it."""

    duration_s: float = 0.0
    bytes_per_shard: float = 0.0
    link_s: float = 0.0
    """What those bytes take at the slowest probed rate, if the links are slow."""

    @property
    def probe_duration_s(self) -> float:
        if _PROBE_FRACTION * self.duration_s >= _MAX_PROBE_S:
            return _MAX_PROBE_S
        return min(max(_PROBE_FRACTION * self.link_s, _MIN_PROBE_S), _MAX_PROBE_S)


class LinkRateKeeper:
    def __init__(self, context: Context, table: JobTable) -> None:
        self._context, self._table = context, table
        self._worker_count, self._duration_s = 0, 0.0
        self._failed_at = -math.inf
        self.single_worker_rate: float | None = None
        """The bytes per second to a worker that was probed alone. None until this leader has probed."""
        self.is_probe_due = asyncio.Event()

    def hold_for_probe(self, job: ActiveJob, batch: BatchSize, worker_count: int) -> bool:
        """Return whether the job must wait for a probe. The end of the probe resumes it."""
        record = self._context.catalog.get(LinkRatesRecord, LINK_RATES_NAME)
        duration_s = batch.probe_duration_s
        is_current = (
            record is not None
            and self.single_worker_rate is not None
            and time.time() < record.measured_at + _MAX_AGE_S
            and worker_count < _MAX_FLEET_GROWTH_FACTOR * record.worker_count
            and duration_s < _MIN_PROBE_GROWTH_FACTOR * record.duration_s
        )
        is_large = batch.bytes_per_shard >= _MIN_BATCH_BYTES_PER_SHARD or duration_s == _MAX_PROBE_S
        is_urgent = duration_s > _PROBE_FRACTION * (job.record.deadline_at - time.time())
        if is_current or not is_large or is_urgent or time.monotonic() < self._failed_at + _RETRY_DELAY_S:
            return False
        self._table.hold_job(job, _HOLD_KEY)
        if not self._worker_count:
            self._worker_count, self._duration_s = worker_count, duration_s
            self.is_probe_due.set()
        return True

    async def run_due_probe(self) -> None:
        if not self._worker_count:
            return
        is_stored = False
        try:
            psutil.cpu_percent(percpu=True)
            if samples := await self._probe_shards():
                percentages = np.take(
                    psutil.cpu_percent(percpu=True), list(os.sched_getaffinity(0)), mode="clip"
                )
                self.single_worker_rate = float(np.median([rate for _, rate in samples]))
                await self._store_rates([rates for rates, _ in samples], float(percentages.mean()) / 100)
                is_stored = True
        finally:
            self._worker_count, self._failed_at = 0, -math.inf if is_stored else time.monotonic()
            self._table.resume_jobs(_HOLD_KEY)

    async def _probe_shards(self) -> list[tuple[LinkRates, float]]:
        async def probe_shard(record: CoordinatorRecord, index: int) -> tuple[LinkRates, float] | None:
            host, port = record.endpoint.host, record.endpoint.get_data_port(index)
            url = URL.build(
                scheme="https",
                host=host,
                port=port,
                path=LINK_PROBE_ROUTE,
                query={"duration_s": self._duration_s},
            )
            try:
                async with self._context.chunks.session.post(
                    url, timeout=_TIMEOUT, raise_for_status=True
                ) as response:
                    return msgspec.json.decode(await response.read(), type=tuple[LinkRates, float])
            except (OSError, aiohttp.ClientError) as error:
                _logger.warning("link_probe_failed", extra={"url": str(url), "error": repr(error)})
                return None

        records = self._context.catalog.get_all(CoordinatorRecord).values()
        probes = [probe_shard(record, index) for record in records for index in range(record.shard_count)]
        return [rates for rates in await asyncio.gather(*probes) if rates]

    async def _store_rates(self, samples: list[LinkRates], cpu_fraction: float) -> None:
        rates = LinkRates(*np.mean(samples, axis=0).clip(_MIN_BYTES_PER_SECOND).tolist())
        _logger.info(
            "links_probed",
            extra={
                "shard_count": len(samples),
                "duration_s": self._duration_s,
                "cpu_fraction": cpu_fraction,
                "single_worker_rate": self.single_worker_rate,
                **rates._asdict(),
            },
        )
        group = WriteGroup(self._context, self._table.epoch)
        record = LinkRatesRecord(
            shard_rates=rates,
            worker_count=self._worker_count,
            measured_at=time.time(),
            duration_s=self._duration_s,
            cpu_fraction=cpu_fraction,
        )
        group.put(LINK_RATES_NAME, record)
        await group.commit()
