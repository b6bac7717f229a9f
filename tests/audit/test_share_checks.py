"""The share checks, on shares of zero matrices that the test computes."""

import msgspec
import numpy as np
import pytest

from audit.checks.privacy import check_holders, check_peer_secrets, check_rollbacks, check_shares
from audit.checks.report import Report
from audit.history import Event
from audit.shares import SAMPLE_LENGTH, ShareSummary, read_peer_summaries, summarize_directory
from privmm.protocol.collecting_messages import Forward
from privmm.protocol.dealing_messages import DealerTile
from privmm.testing.peers import PeerRecord

PRIME, THRESHOLD, POINTS = 4093, 3, (5, 17, 900, 4000)


def create_masks():
    return np.random.default_rng(0).integers(0, PRIME, (60, THRESHOLD, SAMPLE_LENGTH))


def create_share(sharing_index, masks, point):
    values = np.array([pow(point, 2 + index, PRIME) for index in range(THRESHOLD)]) @ masks
    values = (values + PRIME // 2) % PRIME - PRIME // 2
    return ShareSummary(
        sharing_id=str(sharing_index),
        side="a",
        splits=(2, 1, 1),
        tile_index=0,
        prime=PRIME,
        point=point,
        received_at=sharing_index,
        max_magnitude=int(abs(values).max()),
        digest=values.tobytes().hex(),
        sample=values.astype("<i2").tobytes(),
    )


def create_messages(masks):
    return [(f"worker-{x}", create_share(index, item, x)) for index, item in enumerate(masks) for x in POINTS]


def check_messages(messages):
    report = Report()
    check_shares(messages, THRESHOLD, report)
    return report


def test_correct_shares_pass_and_t_plus_1_are_dependent():
    report = check_messages(create_messages(create_masks()))
    assert not report.violations
    assert report.figures["shares"]["dependent_tile_count_of_t_plus_1"] == 60


@pytest.mark.parametrize(
    ("target", "source"),
    [((59,), (0,)), ((7, 1), (7, 0)), ((8, 2), (7, 2))],
    ids=["all masks of a much earlier sharing", "one mask within a sharing", "one mask of another sharing"],
)
def test_reused_mask_is_reported(target, source):
    masks = create_masks()
    masks[target] = masks[source]
    assert set(check_messages(create_messages(masks)).violations) == {"masked"}


def test_missing_mask_is_reported():
    masks = create_masks()
    masks[3, 2] = 0
    assert set(check_messages(create_messages(masks)).violations) == {"masked"}


def test_biased_masks_are_reported():
    assert "masked" in check_messages(create_messages(create_masks() % 4)).violations


@pytest.mark.parametrize(
    ("promise", "changes"),
    [("masked", {"max_magnitude": 2047}), ("one_point", {"digest": "other"}), ("one_point", {"point": 4001})],
)
def test_changed_message_is_reported(promise, changes):
    messages = create_messages(create_masks())
    worker, share = messages[-1]
    messages.append((worker, msgspec.structs.replace(share, **changes)))
    assert set(check_messages(messages).violations) == {promise}


def test_share_at_another_point_is_reported():
    masks = create_masks()
    messages = create_messages(masks)
    messages[0] = (messages[0][0], msgspec.structs.replace(create_share(0, masks[0], 6), point=POINTS[0]))
    assert set(check_messages(messages).violations) == {"one_point"}


@pytest.mark.parametrize(("max_holder_count", "promises"), [(4, set()), (3, {"holders"})])
def test_holders_beyond_the_limit_are_reported(max_holder_count, promises):
    report = Report()
    check_holders(2 * create_messages(create_masks()), max_holder_count, report)
    assert set(report.violations) == promises


@pytest.mark.parametrize(("rollback_time", "promises"), [(-1, set()), (5, {"holders"}), (11, set())])
def test_sharing_that_outlives_a_rollback_is_reported(rollback_time, promises):
    share, report = create_share(0, create_masks()[0], POINTS[0]), Report()
    messages = [("old", share), ("new", msgspec.structs.replace(share, received_at=10))]
    check_rollbacks(messages, [rollback_time], report)
    assert set(report.violations) == promises


@pytest.mark.parametrize(
    ("name", "start", "end", "promises"),
    [
        ("new", 4, 9, set()),
        ("old", 4, 9, {"holders"}),
        ("new", 4, 7, {"holders"}),
        ("new", 8, 9, {"holders"}),
    ],
)
def test_only_a_worker_that_was_paused_at_the_rollback_may_log_later(name, start, end, promises):
    share, report = create_share(0, create_masks()[0], POINTS[0]), Report()
    messages = [("shares/old", share), ("shares/new", msgspec.structs.replace(share, received_at=10))]
    pause = Event(kind="worker_fault", start=start, end=end, request={"names": [name]})
    check_rollbacks(messages, [5], report, [pause])
    assert set(report.violations) == promises


@pytest.mark.parametrize("is_repeated", [False, True])
@pytest.mark.parametrize("kind", ["pad", "slice"])
def test_repeated_secret_of_a_peer_path_is_reported(tmp_path, kind, is_repeated):
    """The first log is summarized, and the second has a truncated line."""
    for index, suffix in enumerate([b"\n", b'\n{"sender"']):
        summarize_directory(tmp_path)
        secret = bytes([0 if is_repeated else index]) * 32
        fields = (Forward(index, secret, [], [], []), None) if kind == "pad" else (DealerTile(b"1"), secret)
        (tmp_path / "5.peers").write_bytes(msgspec.json.encode(PeerRecord("shard", *fields)) + suffix)
    check_peer_secrets(read_peer_summaries(tmp_path), report := Report())
    assert report.check_counts["masked"] and bool(report.violations) == is_repeated
