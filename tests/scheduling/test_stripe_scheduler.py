import pytest
from privmm.scheduling.stripe_scheduler import TICK_S, StripeScheduler, get_median_rate

from privmm.scheduling.specs import ShareSpec, StripeSpec

RECOVERY_THRESHOLD = 8
NAMES = [f"w{index}" for index in range(20)]


class Shard:
    def __init__(self):
        self.scheduler, self.now, self.encoding_ids = StripeScheduler(self), 0.0, set()
        self.invitations, self.collected = [], []
        for point, name in enumerate(NAMES, 1):
            self.scheduler.add_worker(name, point)
        self.open_stripe(0)

    def open_stripe(self, stripe_id):
        a, b = (ShareSpec(side, side, (1, 1, 1), 4, 10, 100, 100) for side in "ab")
        spec = StripeSpec(stripe_id, (0.0, stripe_id), False, a, b, False, True)
        self.scheduler.open_stripe(spec, RECOVERY_THRESHOLD, self.now)

    def reopen_stripe(self, worker, stripe_id, is_spare):
        self.invitations.append((worker, is_spare))

    def collect_piece(self, worker, stripe_id):
        self.collected.append(worker)

    def request_tasks(self, names, is_spare=False, has_shares=True, stripe_id=0):
        request = self.scheduler.request_task
        return [
            name for name in names if request(name, [stripe_id], is_spare, has_shares, self.now) is not None
        ]

    def deliver_pieces(self, names):
        return [self.scheduler.deliver_piece(name, 0, self.now) for name in names]

    def advance_to(self, time_s):
        while self.now < time_s:
            self.now += TICK_S
            self.scheduler.advance_time(self.now, self.encoding_ids)


@pytest.fixture
def shard():
    return Shard()


@pytest.fixture
def straggling_shard(shard):
    """All pieces but that of w7 took 1 s."""
    shard.request_tasks(NAMES)
    shard.advance_to(1.0)
    shard.deliver_pieces(NAMES[:7])
    return shard


def test_exactly_the_recovery_threshold_is_granted(shard):
    assert shard.request_tasks(NAMES) == NAMES[:RECOVERY_THRESHOLD]
    assert shard.request_tasks(NAMES, is_spare=True) == []


def test_a_point_counts_once(shard):
    shard.scheduler.add_worker("twin", 1)
    shard.request_tasks(["w0", "twin"])
    assert shard.deliver_pieces(["w0", "twin"]) == [True, False]
    assert shard.request_tasks(["w0", "twin"]) == []


def test_a_spare_task_needs_a_late_task(straggling_shard):
    straggling_shard.advance_to(1.4)
    assert straggling_shard.invitations == []
    straggling_shard.advance_to(1.6)
    assert straggling_shard.invitations[0] == ("w8", True)
    assert straggling_shard.request_tasks(NAMES[8:], is_spare=True) == ["w8"]


def test_a_spare_that_is_ready_but_never_sent_is_replaced_twice(straggling_shard):
    shard = straggling_shard
    shard.advance_to(1.6)
    shard.request_tasks(["w8"], is_spare=True)
    shard.scheduler.report_ready("w8", 0, shard.now)
    assert shard.collected == ["w8"]
    shard.advance_to(3.3)
    assert shard.request_tasks(NAMES[9:], is_spare=True) == ["w9", "w10"]


def test_a_ready_report_does_not_extend_a_regular_task(straggling_shard):
    straggling_shard.scheduler.report_ready("w7", 0, 1.0)
    straggling_shard.advance_to(1.6)
    assert straggling_shard.request_tasks(["w8"], is_spare=True) == ["w8"]


def test_an_overdue_worker_is_not_counted_on_other_stripes(straggling_shard):
    shard = straggling_shard
    shard.advance_to(6.2)
    shard.open_stripe(1)
    assert shard.request_tasks(NAMES, stripe_id=1) == NAMES[: RECOVERY_THRESHOLD + 1]


def test_a_pause_of_the_shard_makes_no_task_late(straggling_shard):
    straggling_shard.scheduler.advance_time(60.0, set())
    assert straggling_shard.invitations == []


def test_waiting_for_the_encoder_makes_no_task_late(shard):
    shard.encoding_ids = {"a"}
    shard.request_tasks(NAMES, has_shares=False)
    shard.advance_to(60.0)
    assert shard.invitations == []


def test_a_lost_worker_is_replaced_on_the_next_tick(shard):
    shard.request_tasks(NAMES)
    shard.scheduler.remove_worker("w0", shard.now)
    shard.advance_to(TICK_S)
    assert shard.invitations == [("w8", False), ("w9", False)]


def test_holders_of_a_share_get_the_time_of_one_download_to_arrive(shard):
    shard.scheduler.link_bytes_per_second = 6000
    shard.request_tasks(["w0"])
    assert shard.request_tasks(["w1"], has_shares=False) == []
    shard.advance_to(1.05)
    assert shard.request_tasks(["w1"], has_shares=False) == ["w1"]


def test_false_reports_cannot_set_the_median_rate():
    assert get_median_rate([1e15] * 30 + [0.0] * 270) == 0
    assert get_median_rate([1.0] * 30 + [5e7] * 270) == 5e7
