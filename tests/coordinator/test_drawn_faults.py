"""Adversaries that are drawn from seeds, against the production state machines in the simulator."""

import pytest

from benchmarks.hostile_fleet.drawn_faults import run_seed

FAILED_SEEDS = [10, 35, 66, 111, 188, 190, 258, 301, 728, 1066, 2217, 2234, 3067]
"""Each has broken a promise. See journal/drawn-faults.md."""
LONG_REPLY_TIMEOUT = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/withheld_result_stalls_short_batch.md"
)
OPEN_SEEDS = [pytest.param(seed, marks=LONG_REPLY_TIMEOUT) for seed in (3113, 3128)]


@pytest.mark.parametrize("seed", [*range(2), *FAILED_SEEDS, *OPEN_SEEDS])
def test_a_drawn_adversary_breaks_no_promise(seed):
    outcome = run_seed(seed)
    assert not outcome.violations, outcome
