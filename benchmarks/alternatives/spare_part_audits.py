"""A rejected design, simulated: a shard also audits the spare parts of each cell that has passed its check.

Usage: python -m benchmarks.alternatives.spare_part_audits. See journal/bugs/unused_wrong_parts.md.
"""

import contextlib
import itertools
from unittest import mock

from benchmarks.hostile_fleet.scenarios import SLOWDOWN
from privmm.coordinator.shard.collection import Audit, CollectedCell
from privmm.protocol.commands import Cancel
from privmm.testing.simulator.cluster import Settings, SimulatedCluster, SimulatedJob
from privmm.testing.simulator.worker import SimulatedProfile

PROFILE, WORKER_COUNT = SimulatedProfile(2e9, 1e8), 60
JOBS = [SimulatedJob(f"a{a}", f"b{b}", (6000, 500, 1000)) for a in range(3) for b in range(4)]


class SpareAuditingCell(CollectedCell):
    def finish_check(self, wrong_result):
        used = self.used_authors.values()
        spare = [
            a for a in self._authors.values() if not (a.is_direct or a.name in self._pending or a in used)
        ]
        if wrong_result or not spare:
            return super().finish_check(wrong_result)
        prime_index = self.command.cell_id % len(self.collectors)
        self._spare_audit = Audit(prime_index, self.collectors[prime_index].results)
        self._fetch_parts(self._spare_audit, spare)

    def _audit_part(self, audit, payload):
        if audit is not getattr(self, "_spare_audit", None):
            return super()._audit_part(audit, payload)
        author = audit.queue.popleft()
        if self._actions.check_part(self, author, audit.prime_index, payload) is False:
            self._actions.reject_piece(self.command.run, author.name, 0, "fails Freivalds' test")
        if not audit.queue:
            super().finish_check(None)


def offer_only_spare_pieces(cluster, worker):
    send_offer, receive_command = worker.send_offer, worker.receive_command

    def send_when_full(shard, offer):
        if (cell := cluster.shards[shard].piece_receiver.state.cells.get(offer.cell_id)) and cell.is_full:
            send_offer(shard, offer)
        elif cell:
            cluster.clock.call_at(cluster.clock.now + 0.01, send_when_full, shard, offer)

    worker.send_offer = send_when_full
    worker.receive_command = lambda command: isinstance(command, Cancel) or receive_command(command)


def simulate_batch(data_path, liar_kind):
    slow = PROFILE._replace(macs_per_second=PROFILE.macs_per_second / SLOWDOWN)
    liar = PROFILE._replace(behavior="honest" if liar_kind == "no" else "single_entry")
    profiles = (
        [liar] * (WORKER_COUNT // 10) + [slow] * (WORKER_COUNT // 2) + [PROFILE] * (WORKER_COUNT * 4 // 10)
    )
    cluster = SimulatedCluster(Settings(6, 2, data_path=data_path, uplink_bytes_per_second=5e7), profiles)
    liars = [worker for worker in cluster.workers.values() if worker.profile.behavior != "honest"]
    for worker in liars if liar_kind == "spare-only" else ():
        offer_only_spare_pieces(cluster, worker)
    duration_s = cluster.run_jobs(JOBS)
    sent_count = sum(worker._piece_count > 0 for worker in liars)
    return f"{duration_s:.1f} s, {sent_count} liars sent a piece, {len(cluster.excluded_keys)} are excluded"


def main():
    patch = mock.patch("privmm.coordinator.shard.collection_table.CollectedCell", SpareAuditingCell)
    for kind, design in itertools.product(
        ("no", "plain", "spare-only"), ("direct", "collected", "spare audits")
    ):
        with patch if design == "spare audits" else contextlib.nullcontext():
            outcome = simulate_batch("direct" if design == "direct" else "collected", kind)
        print(f"{kind} liars, {design}: {outcome}", flush=True)


if __name__ == "__main__":
    main()
