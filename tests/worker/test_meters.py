from privmm.worker.meters import LinkMeter


def measure_rate(transfers):
    meter, now = LinkMeter(), 0.0
    for duration_s, is_lower_bound in transfers:
        meter.begin_transfer(now)
        now += duration_s
        meter.end_transfer(1000, is_lower_bound, now)
    return meter.get_rate()


def test_a_busy_shard_does_not_make_a_link_look_slow():
    assert measure_rate([(0.001, False), *[(1.0, True)] * 50]) == 1e6


def test_the_rate_follows_a_link_that_is_the_limit():
    assert measure_rate([(0.001, False), *[(1.0, False)] * 50]) < 1001
    assert measure_rate([(1.0, False), *[(0.001, True)] * 80]) > 0.99e6
