"""Promise 5, simulated, with a slowed half and a tenth of collectors that answer just in time."""

import pytest

from benchmarks.hostile_fleet.timely_collectors import NIGHTS, time_night

SHORT_BATCH = pytest.mark.xfail(strict=True, reason="each slow collector can use its timeout of 3 s once")


@pytest.mark.parametrize("name", ["thin uplink", pytest.param("3 s, forced", marks=SHORT_BATCH)])
def test_a_batch_takes_at_most_twice_as_long(name):
    assert time_night(NIGHTS[name], is_hostile=True) <= 2 * time_night(NIGHTS[name], is_hostile=False)
