"""The chunks that an upload has in progress."""

from concurrent.futures import Future, ThreadPoolExecutor
from unittest.mock import Mock

import numpy as np

from privmm.client.upload import MAX_ACTIVE_CHUNK_COUNT, MAX_PENDING_CHUNK_COUNT, ChunkSender
from tests.waiting import wait_until


def test_slow_chunk_stops_no_other_and_the_receipts_stay_in_order():
    futures = []

    def start_upload(coroutine):
        assert sum(not future.done() for future in futures) < MAX_ACTIVE_CHUNK_COUNT
        futures.append(Future())
        return futures[-1]

    def send_chunks():
        for row in range(chunk_count):
            sender.send_chunk(np.zeros((1, 1), np.int8), row, 0)
        return sender.wait_for_receipts()

    chunk_count = MAX_PENDING_CHUNK_COUNT + 1
    sender = ChunkSender(Mock(start=start_upload, wait=lambda future: future.result(60)), "id", 8, False)
    with ThreadPoolExecutor(1) as executor:
        receipts = executor.submit(send_chunks)
        wait_until(lambda: len(futures) == MAX_ACTIVE_CHUNK_COUNT)
        for index in [*range(1, MAX_PENDING_CHUNK_COUNT), 0, MAX_PENDING_CHUNK_COUNT]:
            wait_until(lambda index=index: len(futures) > index)
            assert index or len(futures) == MAX_PENDING_CHUNK_COUNT
            futures[index].set_result(index)
        assert receipts.result() == list(range(chunk_count))
