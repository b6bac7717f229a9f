from privmm.coding.parameters import Code, Partition
from privmm.coding.sharing import Sharing
from privmm.coordinator.stored_masks import count_mask_bytes, get_mask_rows


def test_size_of_masks_takes_linear_work_in_the_stripe_count(monkeypatch):
    """The leader counts on its event loop, so quadratic work stopped each leader in turn."""
    bounds = (*range(0, 1500, 5), 1503)
    partition = Partition(Code(2, 1, 1, 2, 2, 2), "a", False, bounds, (0, 128, 200), 128)
    sharings = [Sharing("", partition, index, b"") for index in range(partition.sharing_count)]
    expected = sum(2 * len(range(*get_mask_rows(item))) * item.block_inner for item in sharings)
    get_range, indexes = Partition.get_range, []

    def record_index(self, index):
        indexes.append(index)
        return get_range(self, index)

    monkeypatch.setattr(Partition, "get_range", record_index)
    assert count_mask_bytes(partition) == expected > 0
    assert len(indexes) <= 4 * partition.sharing_count
