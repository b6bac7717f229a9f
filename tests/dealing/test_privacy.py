"""Each fixed rule of dealing, and the rank of all that T colluding workers receive."""

import asyncio
import functools
import os
from unittest.mock import Mock

import numpy as np
import pytest

from privmm.coding.dealing import compute_mac
from privmm.coding.parameters import Code, Partition
from privmm.coordinator.shard import distributor
from privmm.coordinator.shard.transfer import DealTile
from privmm.field.packing import unpack_residues
from privmm.field.primes import PRIMES
from privmm.protocol import dealing_messages as messages
from privmm.protocol.peer_messages import LEASE_S, DirectoryUpdate
from tests.coding.share_audit import get_rank
from tests.coordinator.distribution import create_gate
from tests.dealing.mesh import MASK_COUNT, Mesh

TINY_PARTITION = Partition(Code(1, 1, 1, MASK_COUNT, MASK_COUNT, 1), "a", False, (0, 1), (0, 12), 128)
"""One tile of 12 residues. Two dealings of it have 24 masks and 18 + 24 residues of z."""
SAMPLE_COUNT = 72


def pull_from_all(mesh, worker, dealing):
    for dealer in mesh.workers:
        worker.send_to_peer(dealer.peer, messages.PullSubshares(dealing.id))


def hold_dealing(mesh):
    """Return a sealed dealing that stays open, because its only recipient hears nothing from the shard."""
    recipient = mesh.workers[0]
    recipient.shard_latency_s = 1000
    mesh.order_share([recipient], mesh.workers[1:], slice_count=5)
    dealing = mesh.run_until_sealed()
    mesh.clock.run_until(lambda: False, 0.1)
    return recipient, dealing


def count_served_pulls(mesh, worker, dealing):
    pull_from_all(mesh, worker, dealing)
    mesh.clock.run_until(lambda: False, 1)
    return len(worker.list_subshares())


def test_a_listed_recipient_gets_one_subshare_from_each_dealer():
    recipient, dealing = hold_dealing(mesh := Mesh())
    assert count_served_pulls(mesh, recipient, dealing) == count_served_pulls(mesh, recipient, dealing) == 11


def test_no_other_worker_is_served_even_at_a_listed_point():
    mesh = Mesh()
    twin = mesh.add_worker(mesh.workers[0].peer.point, "twin")
    _, dealing = hold_dealing(mesh)
    assert count_served_pulls(mesh, mesh.workers[1], dealing) == count_served_pulls(mesh, twin, dealing) == 0


@pytest.mark.parametrize("pull_age_s", [None, 0.0015])
def test_an_excluded_recipient_is_not_served(pull_age_s):
    """Another shard still lists it, and another recipient keeps the dealing open."""
    mesh = Mesh()
    for worker in mesh.workers[:2]:
        worker.shard_latency_s, worker.handle_peer_loss = 1000, Mock()
    for dealer in mesh.workers[2:]:
        dealer.receive_from_shard(
            "other", DirectoryUpdate([mesh.directory.get_entry(mesh.workers[0])], []), None
        )
    mesh.order_share(mesh.workers[:2], mesh.workers[2:], slice_count=4)
    dealing, recipient = mesh.run_until_sealed(), mesh.workers[0]
    mesh.clock.run_until(lambda: False, 0.1)
    if pull_age_s:
        pull_from_all(mesh, recipient, dealing)
        mesh.clock.run_until(lambda: False, pull_age_s - 0.001)
    mesh.remove_worker(recipient)
    assert count_served_pulls(mesh, recipient, dealing) == 0 and count_served_pulls(
        mesh, mesh.workers[1], dealing
    )


def test_dealers_that_are_cut_off_from_the_shard_stop_serving_when_the_lease_ends():
    recipient, dealing = hold_dealing(mesh := Mesh())
    for dealer in mesh.workers[1:]:
        dealer.shard_latency_s = 1000
    mesh.clock.run_until(lambda: False, LEASE_S)
    assert count_served_pulls(mesh, recipient, dealing) == 0


def test_a_pull_after_the_lease_waits_for_its_renewal():
    recipient, dealing = hold_dealing(mesh := Mesh())
    mesh.clock.run_until(lambda: False, LEASE_S)
    assert count_served_pulls(mesh, recipient, dealing) == 11


def test_an_expired_sharing_is_neither_served_nor_sent_directly():
    mesh = Mesh()
    mesh.operand.gate = create_gate(mesh.workers, expires_at=mesh.clock.now + 1)
    recipient, dealing = hold_dealing(mesh)
    mesh.clock.run_until(lambda: False, 1.6)
    assert count_served_pulls(mesh, recipient, dealing) == 0 and not (mesh.dealings or mesh.state.transfers)


def test_only_recorded_holders_deal_or_are_listed():
    mesh = Mesh()
    newcomer = mesh.add_worker(13)
    mesh.order_share(slice_count=7)
    dealing = mesh.run_until_sealed()
    assert count_served_pulls(mesh, newcomer, dealing) == 0
    assert not newcomer.list_received(messages.DealingCommand) and not newcomer.tiles
    mesh.check_tiles(mesh.workers[:12])


def test_a_recipient_that_joins_before_its_record_is_not_listed():
    """An order may arrive while the transfer waits for an encoder."""
    mesh = Mesh()
    newcomer = mesh.add_worker(13)
    mesh.order_share()
    [transfer] = mesh.state.transfers.values()
    mesh.run_until(lambda: transfer.tile_size_bytes)
    assert mesh.state.dealing_state.select_tile(transfer) and newcomer in transfer.awaited_tiles
    assert list(transfer.dealing.mac_keys) == mesh.workers[:12]


def test_two_workers_at_one_point_make_one_dealer():
    mesh = Mesh()
    mesh.operand.gate.holder_ids.add(mesh.add_worker(1, "twin").holder_id)
    mesh.order_share(slice_count=7)
    assert len(mesh.run_until_sealed().dealers) == 12
    mesh.run_until_idle()
    mesh.check_tiles()


def test_each_dealing_has_its_own_id_and_each_recipient_its_own_mac_key():
    mesh = Mesh()
    for _ in range(2):
        mesh.order_share(dealer_memory_bytes=1)
        mesh.run_until_idle()
    sealed = [frame[1] for worker in mesh.workers for frame in worker.list_received(messages.DealingSealed)]
    assert len({message.dealing_id for message in sealed}) == 2 * mesh.sharing.tile_count
    assert len({message.mac_key for message in sealed}) == len(sealed)


@pytest.mark.parametrize("device", ["/dev/urandom", "/dev/zero", "/missing", None])
def test_a_sharing_with_stored_masks_is_dealt_only_with_z_from_the_device(monkeypatch, device):
    mesh = Mesh()
    mesh.operand.sharing_set.chunks, mesh.operand.entropy_device = ("chunk",), device
    monkeypatch.setattr(distributor, "KeyStream", None)
    with asyncio.Runner() as runner:
        mesh.run_coroutine = runner.run
        mesh.order_share()
        mesh.run_until_idle()
    mesh.check_tiles()
    is_dealt = device == "/dev/urandom"
    assert all(bool(worker.list_received(messages.DealerTile)) == is_dealt for worker in mesh.workers)
    assert all(bool(worker.direct_tiles) != is_dealt for worker in mesh.workers)


def record_view(values, colluder_count, monkeypatch=None):
    """Return every residue that the first workers get from two dealings of other m, and their fallbacks.

    With `monkeypatch`, both dealings have the same z.
    """
    if monkeypatch:
        monkeypatch.setattr(distributor, "draw_keys", Mock(return_value=os.urandom(32)))
    mesh = Mesh(6, TINY_PARTITION, values)
    colluders = mesh.workers[:colluder_count]
    for slice_count in 4, 3:
        mesh.order_share(colluders, slice_count=slice_count)
        dealing = mesh.run_until_sealed()
        for worker in colluders:
            pull_from_all(mesh, worker, dealing)
        mesh.run_until(lambda: len(colluders[0].list_subshares()) % 6)
        mesh.receive_report(colluders[0], messages.DealingFailed(dealing.id))
        mesh.run_until_idle()
    assert all(len(worker.list_subshares()) == 12 for worker in colluders) and colluders[0].direct_tiles
    view = []
    for payload in filter(None, (frame[2] for worker in colluders for frame in worker.received)):
        view.append(np.empty((1, 2 * payload.nbytes // 3), np.int16))
        assert unpack_residues(payload, view[-1])
    return np.concatenate(view, axis=1)[0]


def compute_rank(rows):
    return get_rank(np.array(rows, np.int64), PRIMES[0])


def count_leaked_dimensions(record):
    """The view is linear. It is independent of the data if the data adds nothing to the span of the masks."""
    mask_views = [record(np.zeros((1, 12), np.int64)) for _ in range(SAMPLE_COUNT)]
    data_views = [record(row[None]) for row in np.eye(12, dtype=np.int64)]
    mask_rank = compute_rank(mask_views)
    assert mask_rank <= SAMPLE_COUNT - 6
    return compute_rank(mask_views + data_views) - mask_rank


def test_t_workers_learn_nothing_from_two_dealings_and_a_fallback():
    assert count_leaked_dimensions(functools.partial(record_view, colluder_count=MASK_COUNT)) == 0


def test_the_rank_test_finds_one_more_colluder():
    assert count_leaked_dimensions(functools.partial(record_view, colluder_count=MASK_COUNT + 1)) == 12


def test_the_rank_test_finds_a_reused_z(monkeypatch):
    assert count_leaked_dimensions(lambda values: record_view(values, MASK_COUNT, monkeypatch)) > 0


def test_equal_tiles_of_one_dealing_have_different_macs():
    """Two messages under one key and nonce would reveal GMAC's hash key."""
    tile = np.zeros(3, np.uint8)
    assert compute_mac(bytes(32), 0, tile, 1) != compute_mac(bytes(32), 1, tile, 1)


def test_a_sharing_that_expires_during_a_tile_sends_no_dealers_tile_and_no_mac():
    mesh = Mesh(6, TINY_PARTITION)
    mesh.order_share(slice_count=4)
    mesh.run_until(lambda: any(isinstance(item.phase, DealTile) for item in mesh.state.transfers.values()))
    mesh.operand.gate.retire()
    mesh.run_until_idle()
    assert not any(w.list_received(messages.DealerTile | messages.DealingSealed) for w in mesh.workers)
