from unittest.mock import AsyncMock, Mock

import pytest

from privmm.coordinator.shard import segments
from privmm.errors import ClusterUnavailableError


async def test_only_the_first_of_several_unreadable_inputs_is_retried(monkeypatch):
    monkeypatch.setattr(segments, "RETRY_TIMEOUT_S", 2.0)
    store, read_counts = segments.SegmentStore(Mock(), Mock(), 1 << 20), []
    for _ in range(3):
        store._read_source = AsyncMock(side_effect=ClusterUnavailableError("cannot read chunk"))
        with pytest.raises(ClusterUnavailableError):
            async with store.open_source(Mock(source_bytes=1), 1):
                pass
        read_counts.append(store._read_source.call_count)
    assert read_counts[0] > 1 and read_counts[1:] == [1, 1]
