"""Adversaries that are drawn from seeds, against the production state machines in the simulator."""

import pytest

from benchmarks.hostile_fleet.drawn_faults import run_seed

FAILED_SEEDS = [10, 35, 66, 111, 188, 190, 258, 301, 728, 1066, 2217, 2234]
"""Each has broken a promise. See journal/drawn-faults.md."""


@pytest.mark.parametrize("seed", [*range(2), *FAILED_SEEDS])
def test_a_drawn_adversary_breaks_no_promise(seed):
    outcome = run_seed(seed)
    assert not outcome.violations, outcome
