import math

from privmm.coordinator.shard.grants import GrantWindow

PIECE_BYTES = 4 << 20


def offer_pieces(window, keys, cell_id=1, size_class=1, link_bytes_per_second=1e9):
    for key in keys:
        window.add_offer((cell_id, key), size_class, PIECE_BYTES, link_bytes_per_second)


def begin_transfers(window, now):
    transfers = list(window.iterate_grants(now))
    for transfer in transfers:
        window.begin_transfer(transfer)
    return [key for _, key in transfers]


def test_a_finished_transfer_makes_room_for_the_next():
    window = GrantWindow()
    offer_pieces(window, "abcdef")
    assert begin_transfers(window, 0.0) == list("abcd")
    assert window.waiting_counts[1] == 2
    window.finish_transfer((1, "b"))
    assert begin_transfers(window, 1.0) == ["e"]


def test_slow_links_take_up_little_of_the_window():
    window = GrantWindow()
    offer_pieces(window, map(str, range(100)), link_bytes_per_second=1e6)
    assert len(begin_transfers(window, 0.0)) == 100


def test_smaller_classes_and_older_cells_go_first():
    window = GrantWindow()
    for key, cell_id, size_class in ("a", 2, 2), ("b", 1, 2), ("c", 3, 1):
        offer_pieces(window, key, cell_id, size_class)
    assert begin_transfers(window, 0.0) == list("cba")


def test_a_repeated_offer_is_granted_again_only_after_the_first_grant():
    window = GrantWindow()
    offer_pieces(window, "aa")
    assert begin_transfers(window, 0.0) == ["a"]
    offer_pieces(window, "a")
    assert begin_transfers(window, 0.0) == ["a"]
    assert (window.waiting_counts[1], window.next_expiry) == (0, math.inf)


def test_a_piece_that_never_starts_holds_the_window_for_one_round():
    window = GrantWindow()
    offer_pieces(window, "abcde")
    assert len(list(window.iterate_grants(0.0))) == 4
    assert window.next_expiry == 0.1
    assert begin_transfers(window, 0.1) == ["e"]


def test_a_worker_whose_transfer_expired_holds_none_of_the_window_until_one_finishes():
    window = GrantWindow()
    offer_pieces(window, "abcde")
    begin_transfers(window, 0.0)
    assert begin_transfers(window, 1.4) == []
    assert begin_transfers(window, window.next_expiry) == ["e"]
    for cell_id, granted_count in (2, 7), (3, 4):
        window.close_cell(cell_id - 1)
        offer_pieces(window, "abcfghij", cell_id)
        keys = begin_transfers(window, 2.0)
        assert len(keys) == granted_count
        for key in keys:
            window.finish_transfer((cell_id, key))


def test_a_closed_cell_frees_the_window_and_drops_its_offers():
    window = GrantWindow()
    offer_pieces(window, "abcde")
    begin_transfers(window, 0.0)
    offer_pieces(window, "f", cell_id=2)
    window.close_cell(1)
    assert begin_transfers(window, 0.0) == ["f"]
    offer_pieces(window, "abcdg", cell_id=2)
    assert begin_transfers(window, 0.0) == list("abcdg")


def test_a_closed_connection_frees_the_window_and_a_new_instance_id_takes_none_of_it():
    window = GrantWindow()
    hoarding_keys = [f"hoarder/{index}" for index in range(5)]
    offer_pieces(window, hoarding_keys)
    assert begin_transfers(window, 0.0) == hoarding_keys[:4]
    assert [window.remove_worker(key) for key in hoarding_keys] == [set()] * 4 + [{1}]
    assert window.waiting_counts[1] == 0
    offer_pieces(window, [f"hoarder/{index}" for index in range(5, 9)])
    offer_pieces(window, [f"worker-{index}/0" for index in range(5)])
    assert len(begin_transfers(window, 0.0)) == 4 + 4


def test_an_untested_piece_does_not_clear_an_unused_grant():
    window = GrantWindow()
    offer_pieces(window, "a")
    begin_transfers(window, 0.0)
    window.remove_worker("a")
    offer_pieces(window, "a")
    begin_transfers(window, 0.0)
    window.finish_transfer((1, "a"), is_tested=False)
    offer_pieces(window, "abcdef")
    assert begin_transfers(window, 0.0) == list("abcde")
