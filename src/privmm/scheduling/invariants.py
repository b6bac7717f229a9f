"""What holds of the fleet and the window after every event, and after every `advance`."""

from collections import Counter, defaultdict

from privmm.scheduling.fleet import Fleet
from privmm.scheduling.state import Cell, CellState, Timing
from privmm.scheduling.window import Window
from privmm.scheduling.worker_set import WorkerSet


def validate_fleet(fleet: Fleet) -> None:
    workers = fleet.workers.values()
    registered = WorkerSet.from_workers(workers)
    assert len(registered) == len(workers), "two workers have one index"
    # A later worker would inherit the bits of a departed one.
    assert not (fleet.usable | fleet.overdue | fleet.late | fleet.unresponsive) - registered
    groups = defaultdict[object, WorkerSet](WorkerSet)
    for worker in workers:
        groups[worker.point] |= worker.as_set
    assert all(worker.same_point == groups[worker.point] for worker in workers)
    assert fleet.sharing_points == WorkerSet.from_workers(w for w in workers if len(w.same_point) > 1)
    for shard in fleet.shards.values():
        assert shard.workers == fleet.find_workers(shard.worker_keys), shard.name
    assert all(fleet.shards.get(shard.name) is shard and shard.is_responsive for shard in fleet.live_shards)


def validate_window(window: Window, fleet: Fleet) -> None:
    jobs, blocks, cells = window.jobs.values(), window.blocks.values(), window.cells.values()
    for job in jobs:
        assert job.pending == sorted(set(job.pending) - job.blocks.keys(), reverse=True), job.spec.run
        assert job.early_cells.keys() <= set(job.pending), job.spec.run
    assert set(blocks) == {block for job in jobs for block in job.blocks.values()}
    assert all(block.shard in fleet.live_shards for block in blocks)
    for shard in fleet.shards.values():
        cell_sizes = [cell.size_bytes for block in blocks if block.shard is shard for cell in block.cells]
        block_bytes = sum(block.size_bytes for block in blocks if block.shard is shard)
        assert shard.cell_count == len(cell_sizes), shard.name
        assert shard.reserved_bytes == block_bytes + sum(cell_sizes), shard.name

    early_cells = window.early_cells.values()
    assert set(early_cells) == {cell for job in jobs for cell in job.early_cells.values()}
    assert all(cell.state is CellState.EARLY and cell.block is None for cell in early_cells)
    assert set(cells) == {cell for block in blocks for cell in block.cells if cell.block is block}
    assert all(cell.state.is_incomplete for cell in window.incomplete)
    assert Counter(window.incomplete) == Counter(c for c in cells if c.state is not CellState.DECODING)
    assert window.incomplete == sorted(window.incomplete, key=lambda cell: cell.priority)
    registered = WorkerSet.from_workers(fleet.workers.values())
    for cell in (*cells, *early_cells):
        _validate_cell(cell, registered)


def _validate_cell(cell: Cell, registered: WorkerSet) -> None:
    if cell.state is CellState.DECODING:
        assert not cell.assignments, cell.task
        return
    counts = Counter(assignment.timing for assignment in cell.assignments.values())
    expected_count = len(cell.latencies_s) + counts[Timing.TIMELY] + counts[Timing.LATE]
    assert cell.missing_count == cell.recovery_threshold - expected_count, cell.task
    assert cell.late_count == counts[Timing.LATE], cell.task
    assert len(cell.latencies_s) < cell.recovery_threshold, cell.task
    assert not (WorkerSet.from_workers(cell.assignments) | cell.delivered) - cell.assigned, cell.task
    assert not cell.assigned - registered, cell.task
