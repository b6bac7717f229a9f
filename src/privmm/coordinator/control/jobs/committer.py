"""Commits stored blocks, many to a transaction, and with a job's last block its success."""

import asyncio
from collections import Counter, deque

from privmm.coordinator.context import Context
from privmm.coordinator.control.jobs import job_records
from privmm.coordinator.control.jobs.job_table import JobTable
from privmm.coordinator.control.jobs.write_group import WriteGroup
from privmm.coordinator.messages import BlockReport
from privmm.metadata.records import JobRecord, ResultRecord
from privmm.protocol.counters import Counters

_CHECKPOINT_INTERVAL_S = 5.0


class Committer:
    def __init__(self, context: Context, table: JobTable) -> None:
        self._context, self._catalog, self._table = context, context.catalog, table
        self._blocks = deque[tuple[str, ResultRecord]]()
        """Each with its plan's ID."""
        self.has_blocks = asyncio.Event()

    def add_block(self, report: BlockReport) -> None:
        """A stopped job may have been planned again without regard to this block, which is then dropped."""
        if (job := self._table.started.get(report.run.run_id)) and job.run == report.run:
            job.has_reported_block = True
            counters, job.uncommitted = job.uncommitted, Counters()
            result = ResultRecord(
                run_id=report.run.run_id,
                rows=report.rows,
                columns=report.columns,
                chunks=tuple(report.chunks),
                counters=counters,
            )
            self._blocks.append((report.run.plan_id, result))
            self.has_blocks.set()

    def list_pending_results(self) -> list[ResultRecord]:
        return [
            result
            for _, result in self._blocks
            if not self._catalog.get(ResultRecord, job_records.get_result_name(result))
        ]

    async def commit_checkpoints(self) -> float:
        """Store the traffic of streamed jobs, which commit no blocks. Return the delay to the next call."""
        group = WriteGroup(self._context, self._table.epoch)
        for job in list(self._table.started.values()):
            record = self._catalog.get(JobRecord, job.record.id) if job.run else None
            if record and (record := job_records.build_checkpoint(self._catalog, record, job.uncommitted)):
                group.put(record.id, record)
            if group.is_full:
                await group.commit()
                group = WriteGroup(self._context, self._table.epoch)
        await group.commit()
        return _CHECKPOINT_INTERVAL_S

    async def commit_blocks(self) -> None:
        while self._blocks:
            group, names, added_counts, count = (
                WriteGroup(self._context, self._table.epoch),
                set[str](),
                Counter[str](),
                0,
            )
            dropped_results: list[ResultRecord] = []
            for plan_id, result in self._blocks:
                if group.is_full:
                    break
                count += 1
                job, name = self._table.jobs.get(result.run_id), job_records.get_result_name(result)
                # Another plan's blocks may overlap this one, and a restarted job may repeat it.
                if (
                    not (job and job.record.plan and job.record.plan.id == plan_id)
                    or name in names
                    or self._catalog.get(ResultRecord, name)
                ):
                    dropped_results.append(result)
                    continue
                names.add(name)
                group.expect(JobRecord, job.record.id)
                group.put(name, result)
                added_counts[result.run_id] += job_records.count_entries([result])
                if job.entry_count + added_counts[result.run_id] == job.record.shape[0] * job.record.shape[2]:
                    group.put(
                        job.record.id,
                        job_records.build_ended_job(
                            self._catalog, job.record, "succeeded", [job.uncommitted]
                        ),
                    )
            if await group.commit():
                for _ in range(count):
                    self._blocks.popleft()
                for result in dropped_results:  # Its traffic still counts, unless a retried commit stored it.
                    stored = self._catalog.get(ResultRecord, job_records.get_result_name(result))
                    if stored != result and (job := self._table.jobs.get(result.run_id)):
                        job.uncommitted.add(result.counters)
