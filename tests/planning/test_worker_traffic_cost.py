"""The CPU time that workers spend on bytes, in the cost model and in the simulator."""

import pytest
from msgspec.structs import replace

from privmm.planning.cost_model import WORKER_CPU_S_PER_BYTE
from privmm.protocol.specs import WorkerStatus
from privmm.scheduling.fleet import measure_pace
from privmm.testing.simulator.cluster import Settings, SimulatedCluster, SimulatedJob
from privmm.testing.simulator.worker import SimulatedProfile


def test_neither_the_simulated_nor_the_estimated_time_is_below_the_cpu_time_of_tasks_and_bytes():
    profile, worker_count = SimulatedProfile(2**30, 2**25, cpu_s_per_byte=2**-25), 12
    cluster = SimulatedCluster(Settings(1, 4), [profile] * worker_count)
    duration_s = cluster.run_jobs([SimulatedJob("a", "b", (20_000, 1000, 100))])
    arithmetic_s = cluster.used_mac_count / profile.macs_per_second
    traffic_s = (cluster.totals.sent_bytes + cluster.totals.received_bytes) * profile.cpu_s_per_byte
    expected_s = (arithmetic_s + traffic_s) / worker_count
    assert traffic_s > 0.4 * arithmetic_s
    assert 0.95 * expected_s < duration_s < 1.25 * expected_s
    assert 0.95 * expected_s < cluster.choices["0"].estimate.healthy_s < 1.25 * expected_s


@pytest.mark.parametrize("false_cost_s", [1e-15, 1.0])
@pytest.mark.parametrize("honest_cost_s", [0.0, 5e-9])
def test_a_tenth_of_the_fleet_cannot_set_the_cost(honest_cost_s, false_cost_s):
    costs_s = [honest_cost_s] * 18 + [false_cost_s] * 2
    pace = measure_pace([replace(WorkerStatus(1 << 30, 0), cpu_s_per_byte=cost_s) for cost_s in costs_s])
    assert pace.cpu_s_per_byte == (honest_cost_s or WORKER_CPU_S_PER_BYTE)
