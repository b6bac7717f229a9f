"""The alternatives drive the production workers, so a change to their protocol can break them."""

from argparse import Namespace

import pytest

from benchmarks.hostile_fleet.scenarios import Case
from benchmarks.hostile_fleet.swings import SCHEMES, run_night


@pytest.mark.parametrize("scheme", SCHEMES)
def test_each_scheme_computes_a_small_night(scheme):
    """`run_night` compares every product with NumPy's."""
    options = Namespace(workers=10, shards=1, period=1.0, speed=1.0)
    run = run_night(options, scheme, Case((162, 16, 8), 2, 2, macs_per_second=2e6), seed=0)
    assert run.traffic_bytes > 0
