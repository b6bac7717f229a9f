"""Pieces that arrive before a stripe's verifier exists."""

from unittest.mock import Mock

import numpy as np
from privmm.coordinator.shard.stripe import OpenStripe
from privmm.scheduling.stripe_scheduler import TICK_S, StripeScheduler

from privmm.coding.parameters import Code
from privmm.coordinator.shard.segments import get_share_spec
from privmm.field.packing import pack_residues
from privmm.metadata.records import Counters
from privmm.protocol.identity import Identity
from privmm.scheduling.specs import StripeSpec
from tests.coding.pipeline import Stripe, create_layout


def test_a_piece_beyond_the_recovery_threshold_replaces_one_that_is_rejected_later():
    layout = create_layout(Code(1, 1, 1, 1, 1, 2), (0, 2), (0, 3), (0, 2))
    encoded = Stripe(np.random.default_rng(0), layout, np.ones((2, 3), np.int16), np.ones((3, 2), np.int16))
    a, b, points = encoded.a.sharing, encoded.b.sharing, [1, 2, 3, 4]
    pieces = encoded.compute_pieces(points)
    pieces[0] = pieces[1]
    stripe, scheduler, faults = OpenStripe("job", a, b, Counters()), StripeScheduler(Mock()), {}
    stripe.on_verdict = lambda sender, fault: faults.update({sender.point: fault})
    spec = StripeSpec(0, (0.0, 0), True, get_share_spec(a), get_share_spec(b), True, True)
    scheduler.open_stripe(spec, layout.code.recovery_threshold, 0.0)
    for point in points:
        scheduler.add_worker(str(point), point)
        now = 0.0
        while scheduler.request_task(str(point), [0], False, True, now) is None:  # Until others are overdue.
            now += TICK_S
            scheduler.advance_time(now, set())

    for point, piece in zip(points, pieces, strict=True):
        assert scheduler.deliver_piece(str(point), 0, 101.0)
        stripe.add_piece(Identity("worker", str(point), point, ""), pack_residues(piece.reshape(2, -1)).data)
    assert not stripe.is_complete.is_set()
    stripe.set_verifier(encoded.build_verifier())

    assert stripe.is_complete.is_set() and sorted(stripe.get_points()) == [2, 3, 4]
    assert faults == {1: "fails Freivalds' test", 2: None, 3: None, 4: None}
