"""The leader's record of batch consumers, and of the blocks that await them in the shards' memory.

A consumer holds its lease by polling. All of this is soft state: after a failover, each consumer says how
far it has read, and the rest is computed again.

A consumer that stops reading must not keep other jobs from the shards' memory, its own included: the code
that reads one product may be waiting for another. So its jobs are suspended, which discards their blocks.
Each resumes when the consumer asks for its next rows.
"""

import asyncio
import contextlib
import time
from dataclasses import dataclass, field

from privmm.chunks.streams import CONSUMER_LEASE_S, HeldBlock, StreamPoll, StreamReply
from privmm.coordinator.control.jobs.delays import Delay, DelayCause
from privmm.coordinator.control.jobs.job_planner import JobPlanner
from privmm.coordinator.control.jobs.job_records import get_product_size
from privmm.coordinator.control.jobs.job_table import ActiveJob, JobTable
from privmm.coordinator.messages import BlockReport
from privmm.metadata.records import JobRecord
from privmm.planning.memory import CELL_MEMORY_FRACTION, get_product_buffer_bytes
from privmm.protocol.counters import Counters
from privmm.scheduling.events import ReleaseBlock
from privmm.scheduling.tuning import CONSUMER_MEMORY_FRACTION

_MAX_BAND_BYTES = 1 << 30
_LEASE_CHECK_INTERVAL_S = 1.0
RETURN_TIMEOUT_S = 180.0
"""While other consumers have jobs, an absent one's wait this long. A stored product crosses the links twice
more, and cannot be read before its last block."""
_READ_TIMEOUT_S = 5.0
"""A consumer that has read no row for this long is blocked."""
_MAX_READ_TIMEOUT_S = 80.0
"""The timeout doubles up to this value, so that the blocks of a very slow reader are seldom discarded."""
_UNREAD_ROWS_DELAY = Delay(
    DelayCause.UNREAD_ROWS, "its batch has not read the finished rows, or its consumer has not returned"
)


@dataclass
class _Consumer:
    polled_at: float
    session_id: str | None = None
    """None before the first poll, and after the lease has lapsed."""
    has_lapsed: bool = False
    may_store: bool = False
    """Whether it has lapsed, and its jobs no longer wait for its return."""
    local_hosts: tuple[str, ...] = ()
    delivered_rows: dict[str, int] = field(default_factory=dict)
    reading_run_ids: set[str] = field(default_factory=set)
    suspended_run_ids: set[str] = field(default_factory=set)
    progressed_at: float = 0.0
    """When it last read a row, or had no block to read."""
    read_timeout_s: float = _READ_TIMEOUT_S
    """Applies while it asks for no rows."""
    blocks: dict[str, dict[int, HeldBlock]] = field(default_factory=dict)
    """By run ID and block ID."""
    version: int = 0
    changed: asyncio.Event = field(default_factory=asyncio.Event)
    stored_sizes: dict[str, int] = field(default_factory=dict)
    """By run ID: the products that are, or will be, on the coordinators' disks."""


class Streams:
    def __init__(self, table: JobTable, planner: JobPlanner) -> None:
        self._table, self._planner = table, planner
        self._consumers: dict[str, _Consumer] = {}
        self._consumer_ids: dict[str, str] = {}
        """By run ID, for the jobs that have stored products."""
        self._check_at = 0.0
        table.on_stop = self._forget_blocks

    def is_ready(self, job: ActiveJob) -> bool:
        """Whether the job's consumer is present, or is no longer awaited."""
        record = job.record
        if record.consumer_id is None:
            return True
        consumer = self._get_consumer(record.consumer_id)
        return consumer.may_store or consumer.session_id is not None

    def has_space(self, record: JobRecord) -> bool:
        """Whether the product fits its consumer's result space. One product may exceed that alone."""
        sizes = self._get_consumer(record.consumer_id).stored_sizes if record.consumer_id else {}
        other_bytes = sum(sizes.values())
        return (
            not other_bytes
            or record.run_id in sizes
            or other_bytes + get_product_size(record) <= (record.result_limit_bytes or 0)
        )

    def reserve_space(self, record: JobRecord) -> None:
        """Count a stored product toward its consumer's result space."""
        if record.consumer_id:
            self._consumer_ids[record.run_id] = record.consumer_id
            self._get_consumer(record.consumer_id).stored_sizes[record.run_id] = get_product_size(record)

    def choose_consumer(self, job: ActiveJob) -> str | None:
        """Return the job's consumer if that is present, and can read the plan's blocks in row order."""
        record = job.record
        if not (record.consumer_id and record.plan and self._get_consumer(record.consumer_id).session_id):
            return None
        layout = record.plan.layout
        band_bytes = get_product_buffer_bytes(layout.a.bounds[1], record.shape[2])
        is_streamable = not layout.a.transposed and band_bytes <= min(_MAX_BAND_BYTES, self._get_pool_bytes())
        return record.consumer_id if is_streamable and not job.entry_count else None

    def get_local_hosts(self, consumer_id: str | None) -> tuple[str, ...]:
        return self._consumers[consumer_id].local_hosts if consumer_id else ()

    def release_space(self, run_id: str) -> None:
        if consumer_id := self._consumer_ids.pop(run_id, None):
            self._consumers[consumer_id].stored_sizes.pop(run_id, None)
            self._table.resume_jobs(consumer_id)

    def get_delivered_rows(self, job: ActiveJob) -> int:
        consumer = self._consumers.get(job.record.consumer_id or "")
        return consumer.delivered_rows.get(job.record.run_id, 0) if consumer else 0

    def has_unread_rows(self, job: ActiveJob) -> bool:
        """Whether the job waits for its consumer: to read its next row, or to acknowledge the last."""
        consumer, row = self._consumers.get(job.record.consumer_id or ""), self.get_delivered_rows(job)
        blocks = consumer.blocks.get(job.record.run_id, {}).values() if consumer else ()
        widths = (block.columns[1] - block.columns[0] for block in blocks if block.rows[0] <= row)
        return row == job.record.shape[0] or sum(widths) == job.record.shape[2]

    def find_delay(self, job: ActiveJob) -> Delay | None:
        consumer = self._consumers.get(job.record.consumer_id or "")
        is_blocked = consumer and time.monotonic() > consumer.progressed_at + _READ_TIMEOUT_S
        return _UNREAD_ROWS_DELAY if job.run and is_blocked and self.has_unread_rows(job) else None

    def get_counters(self, run_id: str) -> Counters:
        return self._table.jobs[run_id].uncommitted if run_id in self._table.jobs else Counters()

    def add_block(self, report: BlockReport) -> None:
        job = self._table.started.get(report.run.run_id)
        if job and job.run == report.run and report.run.consumer_id:
            consumer = self._consumers[report.run.consumer_id]
            block = HeldBlock(report.block_id, report.rows, report.columns, tuple(report.chunks))
            if not any(consumer.blocks.values()):
                consumer.progressed_at = time.monotonic()
            consumer.blocks.setdefault(report.run.run_id, {})[block.id] = block
            self._release_blocks(consumer, set())
            _announce_change(consumer)

    def remove_block(self, run_id: str, block_id: int) -> None:
        job = self._table.started.get(run_id)
        consumer = self._consumers.get(job.record.consumer_id or "") if job else None
        if consumer and consumer.blocks.get(run_id, {}).pop(block_id, None):
            _announce_change(consumer)

    async def poll(self, consumer_id: str, poll: StreamPoll) -> StreamReply:
        consumer = self._get_consumer(consumer_id)
        if consumer.session_id != poll.session_id:  # A rerun has none of the earlier run's rows.
            self._restart_jobs(consumer_id, poll.session_id)
        consumer.polled_at, consumer.local_hosts = time.monotonic(), poll.local_hosts
        for run_id in poll.delivered_rows.keys() & self._table.jobs.keys():
            if poll.delivered_rows[run_id] > consumer.delivered_rows.get(run_id, 0):
                consumer.delivered_rows[run_id] = poll.delivered_rows[run_id]
                consumer.progressed_at = consumer.polled_at
        consumer.reading_run_ids = set(poll.reading_run_ids)
        self._resume_jobs(consumer, consumer.reading_run_ids)
        self._release_blocks(consumer, set(poll.lost_block_ids))
        if poll.wait_s and poll.version == consumer.version:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(consumer.changed.wait(), poll.wait_s)
        held = {run_id: list(blocks.values()) for run_id, blocks in consumer.blocks.items() if blocks}
        return StreamReply(consumer.version, {run_id: [] for run_id in consumer.suspended_run_ids} | held)

    def expire_leases(self) -> float:
        """Let the jobs of absent consumers go on as stored jobs. Return the seconds until the next check."""
        now = time.monotonic()
        if now < self._check_at:
            return self._check_at - now
        self._check_at = now + _LEASE_CHECK_INTERVAL_S
        job_counts = self._table.consumer_job_counts
        is_busy = any(item.session_id and key in job_counts for key, item in self._consumers.items())
        for consumer_id, consumer in list(self._consumers.items()):
            consumer.delivered_rows = {
                key: row for key, row in consumer.delivered_rows.items() if key in self._table.jobs
            }
            consumer.suspended_run_ids &= self._table.jobs.keys()
            timeout_s = _READ_TIMEOUT_S if consumer.reading_run_ids else consumer.read_timeout_s
            if now > consumer.progressed_at + timeout_s:
                self._suspend_unread_jobs(consumer_id)
            if not consumer.has_lapsed and now > consumer.polled_at + CONSUMER_LEASE_S:
                self._restart_jobs(consumer_id, None)
            is_awaited = is_busy and now < consumer.polled_at + RETURN_TIMEOUT_S
            if consumer.has_lapsed and not (consumer.may_store or is_awaited):
                consumer.may_store = True
                self._table.may_start.set()
            if consumer.has_lapsed and not (consumer.stored_sizes or consumer_id in job_counts):
                del self._consumers[consumer_id]
        is_any_awaited = any(not consumer.may_store for consumer in self._consumers.values())
        return _LEASE_CHECK_INTERVAL_S if is_any_awaited else CONSUMER_LEASE_S

    def _get_consumer(self, consumer_id: str) -> _Consumer:
        if consumer_id not in self._consumers:
            self._consumers[consumer_id] = _Consumer(time.monotonic(), version=self._table.epoch << 24)
        return self._consumers[consumer_id]

    def _get_pool_bytes(self) -> float:
        """Return the shards' memory for the blocks of all consumers."""
        fleet = self._planner.summarize_fleet()
        return CONSUMER_MEMORY_FRACTION * CELL_MEMORY_FRACTION * fleet.shard_memory_bytes * fleet.shard_count

    def _suspend_unread_jobs(self, consumer_id: str) -> None:
        """Free a blocked consumer's memory, if it holds much of its quota and some other job has to wait."""
        consumer, started = self._consumers[consumer_id], self._table.started
        unread = {
            run_id: blocks
            for run_id, blocks in consumer.blocks.items()
            if blocks and run_id not in consumer.reading_run_ids
        }
        unread_bytes = sum(
            get_product_buffer_bytes(block.rows[1] - block.rows[0], block.columns[1] - block.columns[0])
            for blocks in unread.values()
            for block in blocks.values()
        )
        if not unread or len(unread) == len(started):
            return
        if 2 * unread_bytes < self._get_pool_bytes() / len(self._consumers):
            return
        # Jobs without a block are suspended too. They would only fill the quota again, and the reply then
        # names them, so that the consumer can ask for any of them.
        for run_id, job in list(started.items()):
            is_finished = self.get_delivered_rows(job) == job.record.shape[0]
            is_streamed = job.run is not None and job.run.consumer_id == consumer_id
            if is_streamed and not is_finished and run_id not in consumer.reading_run_ids:
                job.delay = _UNREAD_ROWS_DELAY
                self._table.hold_job(job, run_id)
                consumer.suspended_run_ids.add(run_id)
        if not consumer.reading_run_ids:
            consumer.read_timeout_s = min(2 * consumer.read_timeout_s, _MAX_READ_TIMEOUT_S)
        _announce_change(consumer)

    def _resume_jobs(self, consumer: _Consumer, run_ids: set[str]) -> None:
        for run_id in consumer.suspended_run_ids & run_ids:
            consumer.suspended_run_ids.remove(run_id)
            self._table.resume_jobs(run_id)

    def _restart_jobs(self, consumer_id: str, session_id: str | None) -> None:
        consumer = self._consumers[consumer_id]
        consumer.session_id, consumer.has_lapsed, consumer.delivered_rows = session_id, session_id is None, {}
        consumer.may_store = False
        for job in list(self._table.started.values()):
            if job.run and job.run.consumer_id == consumer_id:
                self._table.requeue_job(job)
        self._resume_jobs(consumer, consumer.suspended_run_ids)
        self._table.resume_jobs(consumer_id)

    def _forget_blocks(self, record: JobRecord) -> None:
        consumer = self._consumers.get(record.consumer_id or "")
        if consumer and consumer.blocks.pop(record.run_id, None):
            _announce_change(consumer)

    def _release_blocks(self, consumer: _Consumer, lost_ids: set[int]) -> None:
        for run_id, blocks in consumer.blocks.items():
            for block in list(blocks.values()):
                is_delivered = block.rows[1] <= consumer.delivered_rows.get(run_id, 0)
                if is_delivered or block.id in lost_ids:
                    del blocks[block.id]
                    self._table.send_to_scheduler(ReleaseBlock(block.id, not is_delivered))
                    if not is_delivered:
                        _announce_change(consumer)


def _announce_change(consumer: _Consumer) -> None:
    consumer.version += 1
    consumer.changed.set()
    consumer.changed.clear()
