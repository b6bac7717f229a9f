"""Plans that docs/known-issues.md lists as slow. Each expected failure has a control that passes."""

import pytest

from privmm.planning.cost_model import FleetSummary, LinkRates
from privmm.planning.planner import Factor, Problem, plan_product


def expect_failure(value, reason):
    return pytest.param(value, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))


@pytest.mark.parametrize(
    "data_path", ["dealt", expect_failure("peers", "promise 5 is priced against the candidate's own time")]
)
def test_small_job_on_slow_workers_gets_few_cells(data_path):
    fleet = FleetSummary(14, 0, 1e8, 6e6, 1 << 30, 3, 2 << 30, peer_count=14, data_path=data_path)
    problem = Problem(Factor(100, 2, 2, 1), Factor(9368, 2, 2, 1), 600, 4)
    assert plan_product(problem, fleet).layout.block_count <= 200


@pytest.mark.parametrize(
    "link_bytes_per_second", [6e8, expect_failure(1.6e6, "the uplink's share is taken for a worker's link")]
)
def test_peer_paths_stay_when_workers_measure_their_share_of_a_thin_uplink(link_bytes_per_second):
    """On the direct path, 20 workers report about a twentieth of the uplink, whatever their links carry."""
    rates = LinkRates(2.5e7, 2.5e7, 5e7)
    fleet = FleetSummary(
        20, 0, 2e10, link_bytes_per_second, 1 << 28, 1, 2 << 30, shard_rates=rates, peer_count=20
    )
    problem = Problem(Factor(1000, 2, 2, 4), Factor(1000, 2, 2, 4), 20, 4)
    assert plan_product(problem, fleet).workload.paths.is_collected


@pytest.mark.parametrize("worker_count", [300, expect_failure(100, "R is at most 0.57 of the fleet")])
def test_batch_of_small_jobs_that_the_shards_limit_receives_few_bytes(worker_count):
    """Splits (8, 1, 1) send the shards 9.4 times the product, and (1, 1, 1) 61 times."""
    fleet = FleetSummary(worker_count, 0, 8e9, 1e9, 1 << 28, 3, 2 << 30, shared_core_count=32)
    problem = Problem(Factor(1000, 2, 30, 30), Factor(256, 2, 30, 8), 64, 4)
    code = plan_product(problem, fleet).layout.code
    assert code.recovery_threshold / (code.row_splits * code.column_splits) < 20
