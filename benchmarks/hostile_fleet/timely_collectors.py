"""Simulated collectors that know the shards' deadlines, and answer just before each.

Usage: python -m benchmarks.hostile_fleet.timely_collectors
"""

import collections
import math
from concurrent.futures import ProcessPoolExecutor

from benchmarks.hostile_fleet.night import THIN_UPLINK, Night, NightRun
from privmm.protocol.collecting_messages import PartsHeld, Result

MARGINS_S = {Result: 1.0, PartsHeld: 0.4}
"""A message leaves this long before its deadline."""
POLL_INTERVAL_S = 0.1
NIGHTS = {
    "full size": Night(
        1,
        12,
        client_bytes_per_second=1e9,
        thread_count=2,
        client_count=6,
        has_local_clients=True,
        tile_factor=8,
    ),
    "thin uplink": THIN_UPLINK._replace(cohort_count=3, is_dealing_coarse=True),
    "3 s, forced": Night(
        1, 4, (20_000, 1000, 2000), client_bytes_per_second=1e9, worker_count=100, data_path="peers"
    )._replace(client_count=1, shard_count=6),
}


def get_remaining_s(table, message):
    """Return the time until `message` is due, or 0 if the shard no longer awaits it."""
    if message.collection_id not in table.cells_by_collection:
        return 0.0
    (cell, prime_index), now = table.cells_by_collection[message.collection_id], table.get_time()
    if isinstance(message, Result):
        deadline = cell.get_deadline(cell.collectors[prime_index], now)
    else:
        times = (cell._pending[name].forwarded_at for name in message.part_hashes if name in cell._pending)
        deadline = min(times, default=math.inf) + cell.get_push_timeout_s(now)
    return deadline - now if deadline < math.inf else 0.0


def delay_answers(cluster, network):
    send, queues = network.send_to_shard, collections.defaultdict(collections.deque)

    def send_if_due(shard, queue):
        message, _ = queue[0]
        table = cluster.shards[shard].piece_receiver.state.collections
        if is_due := get_remaining_s(table, message) < MARGINS_S[type(message)]:
            send(shard, *queue.popleft())
        if queue:
            delay_s = 0.02 if is_due else POLL_INTERVAL_S
            cluster.clock.call_at(cluster.clock.now + delay_s, send_if_due, shard, queue)

    def send_to_shard(shard, message, payload=None):
        if type(message) not in MARGINS_S:
            send(shard, message, payload)
            return
        queue = queues[message.collection_id, type(message)]
        queue.append((message, payload))
        if len(queue) == 1:
            cluster.clock.call_at(cluster.clock.now, send_if_due, shard, queue)

    network.send_to_shard = send_to_shard


def time_night(night, is_hostile):
    """A hostile fleet has a slowed half, and a tenth from the fast half that answers just in time."""
    run = NightRun(night._replace(fleet="fixed" if is_hostile else "healthy", behavior="bad_collector"))
    for worker in run.cluster.workers.values():
        if worker.profile.behavior != "honest":
            worker.set_profile(worker.profile._replace(behavior="honest"))
            delay_answers(run.cluster, worker.network)
    return run.run()


def main():
    with ProcessPoolExecutor() as pool:
        runs = {name: pool.map(time_night, [night] * 2, (False, True)) for name, night in NIGHTS.items()}
        for name, (healthy_s, hostile_s) in runs.items():
            print(
                f"{name}: {healthy_s:.1f} s healthy, {hostile_s:.1f} s hostile, {hostile_s / healthy_s:.2f}x"
            )


if __name__ == "__main__":
    main()
