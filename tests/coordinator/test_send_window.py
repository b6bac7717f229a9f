"""The bound on the share bytes that a shard has in the network."""

import random

from privmm.coordinator.shard.send_window import SendWindow
from tests.coordinator.distribution import Session

TILE_BYTES = 1 << 19


def fill_window(window):
    """Send a tile to new sessions at time 0 until the window is full, and return them."""
    sessions = []
    while not window.poll(0):
        assert len(sessions) * TILE_BYTES < 64 << 20, "the window has no limit"
        sessions.append(Session(1, buffered_bytes=TILE_BYTES))
        window.add_tile(sessions[-1], TILE_BYTES, 0)
    return sessions


def create_window(worker_count):
    """Return a window of 1 MiB, and the sessions of its fleet."""
    window, sessions = SendWindow(random.Random(0)), [Session(1 + index) for index in range(worker_count)]
    window.set_rates(2e7, 1e9, sessions)
    return window, sessions


def test_the_window_opens_when_tiles_are_acknowledged():
    window, _ = create_window(0)
    for session in fill_window(window)[::2]:
        session.buffered_bytes = 0
    assert not window.poll(0)


def test_silent_workers_do_not_hold_the_window():
    window, _ = create_window(0)
    fill_window(window)
    assert not window.poll(1)


def test_a_tile_counts_for_twice_the_time_of_the_window_on_a_slow_link():
    window, _ = create_window(0)
    window.set_rates(2 * TILE_BYTES, 1e9, [])
    fill_window(window)
    assert window.poll(1.9) and not window.poll(2.1)


def send_until_blocked(window, recipients, frozen, now, tile_bytes=300_000):
    """Return the number of tiles sent. The sessions in `frozen` acknowledge none, and the others all."""
    for index, session in enumerate(recipients):
        if window.poll(now):
            return index
        session.buffered_bytes += tile_bytes * (session in frozen)
        window.add_tile(session, tile_bytes, now)
    return len(recipients)


def test_unacknowledged_tiles_of_a_frozen_tenth_delay_no_other_tile():
    window, sessions = create_window(20)
    assert send_until_blocked(window, sessions[:11] * 10, sessions[:2], 0) == 110


def test_adjacent_workers_that_timed_out_do_not_hold_the_window_again():
    window, sessions = create_window(40)
    assert send_until_blocked(window, sessions, sessions[:4], 0) == 4
    assert send_until_blocked(window, sessions * 3, sessions[:4], 1) == 120


def test_at_most_a_tenth_of_the_fleet_is_exempt_from_the_window():
    window, sessions = create_window(40)
    for index in range(10):
        assert send_until_blocked(window, sessions[4 * index : 4 * index + 4], sessions, 0.2 * index) == 4
    assert send_until_blocked(window, sessions[::-1], sessions, 2) == 4 + 4


def test_further_connections_of_a_worker_exempt_no_more_from_the_window():
    window, sessions = create_window(40)
    window.set_rates(2e7, 1e9, [*sessions, *(Session(1 + index % 40) for index in range(120))])
    for index in range(10):
        send_until_blocked(window, sessions[4 * index : 4 * index + 4], sessions, 0.2 * index)
    assert send_until_blocked(window, sessions[::-1], sessions, 2) == 4 + 4


def test_an_exemption_from_the_window_expires():
    window, sessions = create_window(40)
    send_until_blocked(window, sessions, sessions, 0)
    assert not window.poll(1)
    assert send_until_blocked(window, sessions, sessions, 11) == 4


def count_tiles_in_transit(shard_bytes_per_second, link_bytes_per_second, round_trips_s):
    window, workers = create_window(0)[0], [Session(1 + index) for index in range(len(round_trips_s))]
    for worker, value in zip(workers, round_trips_s, strict=True):
        worker.get_min_round_trip_s = lambda value=value: value
    window.set_rates(shard_bytes_per_second, link_bytes_per_second, workers)
    return len(fill_window(window))


def test_the_window_fills_the_link_of_the_shard_and_no_more():
    assert count_tiles_in_transit(1e8, 1e9, [0.001] * 10) <= 3
    assert count_tiles_in_transit(1e8, 1e9, [0.001] * 9 + [10.0]) <= 3, "one worker enlarges the window"
    assert count_tiles_in_transit(1e8, 1e7, [0.001] * 10) >= 1e8 / 1e7
    assert count_tiles_in_transit(1e8, 1e9, [0.08] * 10) >= 1e8 * 0.08 / TILE_BYTES


def measure_window_bytes(shard_bytes_per_second, loaded_round_trips_s):
    window, workers = create_window(len(loaded_round_trips_s))
    for worker, value in zip(workers, loaded_round_trips_s, strict=True):
        worker.get_min_round_trip_s, worker.get_max_round_trip_s = lambda: 0.001, lambda value=value: value
    window.set_rates(shard_bytes_per_second, 4e9, workers)
    return (len(fill_window(window)) - 1) * TILE_BYTES


def test_the_window_covers_the_round_trip_of_busy_machines():
    assert measure_window_bytes(1.5e8, [0.021] * 10) >= 1.5e8 * 0.021 - TILE_BYTES


def test_late_acknowledgements_enlarge_the_window_only_within_its_bounds():
    assert measure_window_bytes(3e7, [10.0] * 10) == 1 << 20, "a thin uplink's own queue enlarges the window"
    assert measure_window_bytes(5e8, [10.0] * 10) == 4 << 20
    assert measure_window_bytes(1.5e8, [0.001] * 9 + [10.0]) == 1 << 20, "one worker enlarges the window"
