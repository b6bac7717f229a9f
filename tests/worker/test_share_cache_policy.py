import random
from types import SimpleNamespace

import pytest

from privmm.protocol.messages import MAX_SHARE_COUNT, ShareLost
from privmm.worker.share_cache import ShareCache


def create_spec(sharing_id, size_bytes=10):
    dimensions = {"side": "a", "prime_count": 1, "width": size_bytes, "inner": 2}
    return SimpleNamespace(sharing_id=sharing_id, resident_bytes=size_bytes, tile_count=2, **dimensions)


class Store:
    """Tracks what the cache's actions leave on disk."""

    def __init__(self, memory_bytes, disk_bytes, files=None):
        self.files, self.writes, self.reports = dict(files or {}), [], []
        self.prefetched_ids = []
        self.cache = ShareCache(
            self, memory_bytes, disk_bytes, dict(self.files), self.reports.append, lambda: None
        )

    @property
    def buffers(self):
        return {key: share.spec.resident_bytes for key, share in self.cache.resident.items()}

    @property
    def losses(self):
        return [report.sharing_id for report in self.reports if isinstance(report, ShareLost)]

    def allocate_buffer(self, spec):
        return object()

    def write_share(self, share):
        self.files[share.id] = share.spec.resident_bytes
        self.writes.append(share)

    def read_share(self, share):
        self.cache.finish_read(share, True)

    def prefetch_file(self, spec):
        self.prefetched_ids.append(spec.sharing_id)

    def delete_file(self, sharing_id):
        del self.files[sharing_id]

    def receive_shares(self, sharing_ids, size_bytes=10, tiles=range(2)):
        for sharing_id in sharing_ids:
            if share := self.cache.begin_tiles(create_spec(sharing_id, size_bytes), tiles):
                self.cache.finish_tiles(share, tiles)

    def finish_writes(self, is_written=True):
        while self.writes:
            self.cache.finish_write(self.writes.pop(0), is_written)


def test_the_least_recently_used_share_that_is_not_pinned_is_evicted():
    store = Store(30, 0)
    store.receive_shares("abc")
    store.cache.pin_share("a", 1)
    for count in 1, -1:
        store.cache.pin_share("b", count)
    store.receive_shares("de")
    assert store.losses == ["c", "b"]


def test_a_preloaded_share_takes_free_memory_or_else_the_page_cache():
    store = Store(20, 100, dict.fromkeys("abc", 10))
    for sharing_id in "abcd":
        store.cache.preload_share(create_spec(sharing_id, 10))
    assert (list(store.buffers), store.prefetched_ids) == (["a", "b"], ["c"])


def test_a_share_is_written_back_before_its_memory_is_needed():
    store = Store(40, 100)
    store.receive_shares("ab")
    assert not store.files
    store.receive_shares("cd")
    store.finish_writes()
    store.receive_shares("e")
    assert "a" not in store.buffers
    assert not store.losses
    assert sorted(store.cache.list_shares()) == list("abcde")


@pytest.mark.parametrize(("new_ids", "expected_losses"), [("y", []), ("yz", ["a"])])
def test_an_eighth_of_the_memory_holds_what_the_disk_cannot(new_ids, expected_losses):
    file_ids = "abcdefghijklmnopqrst"
    store = Store(80, 200, dict.fromkeys(file_ids, 10))
    store.receive_shares(new_ids)
    for sharing_id in file_ids[1:] * 2:
        assert store.cache.load_share(create_spec(sharing_id))
        store.finish_writes()
    assert store.losses == expected_losses


def test_a_share_that_is_being_written_keeps_its_buffer():
    store = Store(20, 10)
    store.receive_shares("abc")
    assert "a" in store.buffers


@pytest.mark.parametrize("is_pinned", [False, True])
@pytest.mark.parametrize("is_forgotten", [False, True])
def test_a_share_that_does_not_fit_beside_one_being_written_is_refused(is_pinned, is_forgotten):
    store = Store(15, 100)
    store.receive_shares(["a-0"])
    store.cache.forget_sets(["a"] * is_forgotten)
    store.cache.pin_share("b-0", int(is_pinned))
    store.receive_shares(["b-0"])
    assert store.losses == ["b-0"] and "b-0" not in store.buffers
    store.finish_writes()
    store.receive_shares(["b-0"])
    assert list(store.buffers) == ["b-0"]


def test_a_read_that_does_not_fit_beside_a_share_being_written_starts_after_the_write():
    store = Store(15, 100, {"b": 10})
    store.receive_shares("a")
    store.cache.pin_share("b", 1)
    assert store.cache.load_share(create_spec("b")) is None
    store.cache._on_usable_share = lambda: store.cache.load_share(create_spec("b"))
    store.finish_writes()
    assert list(store.buffers) == ["b"]


def test_a_share_on_disk_is_evicted_first_then_the_least_recently_used_and_a_partial_one_last():
    store = Store(42, 9, {"disk": 9})
    store.receive_shares(["partial"], tiles=range(1))
    for sharing_id, size_bytes in ("other", 12), ("same", 10):
        store.receive_shares([sharing_id], size_bytes)
    assert store.cache.load_share(create_spec("disk", 9))
    store.receive_shares(["new"])
    assert ("disk" not in store.buffers, store.losses) == (True, [])
    store.cache.pin_share("new", 1)
    store.receive_shares(["last"])
    assert store.losses == ["other"]


def test_a_tile_that_arrives_after_its_set_was_forgotten_takes_no_memory():
    store = Store(100, 0)
    store.receive_shares(["old-0"], tiles=range(1))
    store.cache.forget_sets(["old"])
    store.receive_shares(["old-0", "old-1", "new-0"], tiles=range(1, 2))
    assert list(store.buffers) == ["new-0"]


def test_a_new_scheduler_frees_the_partly_received_shares():
    store = Store(100, 0)
    store.receive_shares(["whole"])
    store.receive_shares(["partial"], tiles=range(1))
    store.cache.reset_transfers()
    assert list(store.buffers) == ["whole"]


def test_a_new_share_takes_over_the_buffer_of_an_evicted_one_of_its_dimensions():
    store = Store(10, 0)
    store.receive_shares("a")
    buffer = store.cache.resident["a"].buffer
    store.receive_shares("b")
    assert store.cache.resident["b"].buffer is buffer
    store.receive_shares("c", 9)
    assert store.cache.resident["c"].buffer is not buffer


def test_a_failed_write_caps_the_disk_at_what_it_holds():
    store = Store(10, 100, {"old": 20})
    store.receive_shares("a")
    store.finish_writes(is_written=False)
    assert (store.cache.disk_bytes, store.files) == (20, {"old": 20})


def test_files_beyond_a_smaller_budget_are_deleted_at_the_start():
    assert Store(10, 20, dict.fromkeys("abc", 10)).files.keys() == {"b", "c"}


def test_the_number_of_shares_is_bounded():
    store = Store(1 << 30, 0)
    store.receive_shares(map(str, range(MAX_SHARE_COUNT + 1)), 1)
    assert store.losses == ["0"]


@pytest.mark.parametrize("seed", range(20))
def test_budgets_hold_and_every_loss_is_reported(seed):
    generator, store, held = random.Random(seed), Store(100, 150), set()
    for index in range(300):
        if held and generator.random() < 0.2:
            sharing_id = generator.choice(sorted(held))
            store.cache.forget_sets([sharing_id.removesuffix("-0")])
            held.remove(sharing_id)
        else:
            store.receive_shares([f"{index}-0"], generator.randint(1, 25))
            held.add(f"{index}-0")
        store.finish_writes()
        held -= set(store.losses)
        assert held == set(store.cache.list_shares()) == store.buffers.keys() | store.files.keys()
        assert sum(store.buffers.values()) <= 100
        assert sum(store.files.values()) <= 150


def test_a_disk_that_finishes_no_write_holds_one_buffer_within_both_budgets():
    store = Store(40, 20)
    for job_index in range(10):
        store.receive_shares([f"{job_index}-{index}" for index in range(4)])
        buffers = {*store.writes, *store.cache.resident.values()}
        assert sum(share.spec.resident_bytes for share in buffers) <= 40
        store.cache.forget_sets([str(job_index)])
    assert list(store.files) == ["0-0"]
    store.finish_writes()
    store.receive_shares("abcd")
    assert list(store.buffers) == list("abcd")
