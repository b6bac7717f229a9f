"""The first cohort of a batch, which its parts upload together."""

import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from privmm.client import upload
from privmm.client.batch import joint_upload, matrices
from privmm.client.batch.joint_upload import JointMatrices
from privmm.client.upload import ChunkSender
from tests.waiting import wait_until

GENERATOR = np.random.default_rng(0)
COHORT = GENERATOR.integers(-99, 99, (70, 10), np.int16)
WEIGHTS = {f"w{index}": GENERATOR.integers(-99, 99, (10, 2), np.int16) for index in range(3)}


@pytest.fixture
def sent_chunks(monkeypatch):
    """Counts the cohort's chunks of each part. It has 7 row blocks of 2 chunks."""
    monkeypatch.setattr(joint_upload, "MIN_JOINT_UPLOAD_BYTES", 1)
    monkeypatch.setattr(
        upload, "choose_chunk_shape", lambda rows, columns, *_: (10, 5) if columns == 10 else (rows, columns)
    )
    counts, send_chunk = Counter(), ChunkSender.send_chunk
    upload_matrix, add_slice = (
        JointMatrices._upload_shared,
        JointMatrices._add_slice,
    )
    answered = {index: threading.Event() for index in range(3)}
    send_slices = JointMatrices._send_slices

    def count_chunk(sender, values, *arguments):
        counts[sender._connection] += values.shape == (10, 5)
        send_chunk(sender, values, *arguments)

    def upload_once_all_run(joint, *arguments):
        wait_until(lambda: len(joint._list_running_parts()) == 3)
        return upload_matrix(joint, *arguments)

    def record_answer(joint, *arguments):
        answered[joint._plan.part_index].set()
        return send_slices(joint, *arguments)

    def add_answered_slice(joint, slot, opened, index):
        assert answered[index].wait(60)
        return add_slice(joint, slot, opened, index)

    monkeypatch.setattr(ChunkSender, "send_chunk", count_chunk)
    monkeypatch.setattr(JointMatrices, "_upload_shared", upload_once_all_run)
    monkeypatch.setattr(JointMatrices, "_send_slices", record_answer)
    monkeypatch.setattr(JointMatrices, "_add_slice", add_answered_slice)
    return counts


def start_parts(client, name):
    def check_product(product, blocks):
        expected = COHORT.astype(np.int64) @ WEIGHTS[product.weights]
        np.testing.assert_array_equal(np.concatenate(list(blocks)), expected)

    options = {"consumer": check_product, "batch_id": name}
    with ThreadPoolExecutor(3) as executor:
        return [
            executor.submit(client.run_batch, {"a": COHORT}, WEIGHTS, part=(index, 3), **options)
            for index in range(3)
        ]


def test_each_part_sends_one_slice(client, sent_chunks):
    assert [future.result().computed_count for future in start_parts(client, "slices")] == [1, 1, 1]
    assert sorted((+sent_chunks).values()) == [4, 4, 6] and client.list_matrices() == []


def test_slices_of_parts_that_fail_are_sent_by_the_inviting_part(client, sent_chunks, monkeypatch):
    write_message = JointMatrices._write_message

    def fail_before_receipts(joint, name, message):
        if isinstance(message, list):
            raise ZeroDivisionError
        write_message(joint, name, message)

    monkeypatch.setattr(JointMatrices, "_write_message", fail_before_receipts)
    futures = start_parts(client, "failures")
    assert [future.result().computed_count for future in futures if not future.exception()] == [1]
    assert max(sent_chunks.values()) == 14


@pytest.mark.parametrize(("disk_fraction", "is_local"), [(2 / 3, True), (1e-12, False)])
def test_large_cohort_has_its_first_copy_on_the_local_disk_if_it_fits(
    client, monkeypatch, disk_fraction, is_local
):
    preferences, send_chunk = set(), ChunkSender.send_chunk

    def record_preference(sender, values, *arguments):
        if values.shape == COHORT.shape:
            preferences.add(sender._prefers_local)
        send_chunk(sender, values, *arguments)

    monkeypatch.setattr(matrices, "GROUP_BYTES", COHORT.nbytes)
    monkeypatch.setattr(matrices, "_MAX_LOCAL_DISK_FRACTION", disk_fraction)
    monkeypatch.setattr(ChunkSender, "send_chunk", record_preference)
    assert [future.result().computed_count for future in start_parts(client, f"local{is_local}")] == [1, 1, 1]
    assert preferences == {is_local}
