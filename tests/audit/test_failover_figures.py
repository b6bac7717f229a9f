"""The failover table, from a history with known gaps."""

import pytest

from audit.failover import measure_failovers
from tests.audit.test_history_checks import create_event


def measure_outage(name, pause_s):
    """A job takes 0.5 s, every 0.5 s. The outage is in effect from 12 s, and delays its jobs to its end."""
    events = [
        create_event("baseline", 0, duration_s=11.9),
        create_event("fault", 11.9, name=name, in_effect_at=12, window_s=8, load_average=1),
    ]
    for index in range(44):
        start = index / 2
        end = max(start + 0.5, 12 + pause_s) if start > 11 else start + 0.5
        events += [
            create_event("submit", start, {"id": index}),
            create_event("result", end, None, 0, id=index),
        ]
    return measure_failovers(events)


@pytest.mark.parametrize(
    ("name", "pause_s", "is_met"),
    [("kill_shard:leader", 2.5, True), ("kill_shard:leader", 3.5, False), ("pause_shard:leader", 3.5, True)],
)
def test_gap_is_held_to_the_target_of_its_outage(name, pause_s, is_met):
    lines, has_met_targets = measure_outage(name, pause_s)
    assert has_met_targets == is_met
    assert float(lines[1].split()[2]) == pause_s + 0.1
    assert lines[2].startswith("p99 latency: 0.50 s without an outage")
