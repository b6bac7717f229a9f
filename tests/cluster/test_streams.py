"""Batches whose products go from the shards' memory to their consumer, under faults in mid-stream."""

import asyncio
import contextlib
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pandas as pd
import pytest

import privmm
from privmm.client.batch import plan as batch_plan
from privmm.client.batch.block_reader import BlockReader
from privmm.testing import WorkerProfile
from tests.cluster.support import (
    SMALL_SHARD_MEMORY_BYTES,
    TIMEOUT_S,
    draw_inputs,
    find_leader,
    freeze_processes,
    list_children,
    list_events,
    list_worker_names,
    restart_workers,
    run_job,
    set_profiles,
    start_cluster,
)
from tests.waiting import wait_until

SHAPE = (30_000, 40, 100)
"""Its product is several times what the shards may hold for consumers, so the cluster waits for each."""
CONSUMER_SCRIPT = """
import os, signal, sys
import privmm
from privmm.client.batch.streamed_job import StreamedJob

def stop_in_mid_stream(job, manifest, iterate_blocks=StreamedJob._iterate_blocks):
    StreamedJob._iterate_blocks = iterate_blocks
    blocks = iterate_blocks(job, manifest)
    yield next(blocks)
    os.kill(os.getpid(), signal.Signals[signal_name])
    yield from blocks

profile, features, weights, output, signal_name = sys.argv[1:]
StreamedJob._iterate_blocks = stop_in_mid_stream
with privmm.Client.from_file(profile) as client:
    sys.exit(len(client.run_batch(features, weights, output, name=signal_name, result_space=1).failures))
"""


def list_product_chunks(cluster, run_id):
    directories = (node.config.data_directory / "chunks" for node in cluster.coordinators)
    return [path for directory in directories for path in directory.rglob(f"*{run_id}*")]


def list_starts(cluster, run_id):
    """Return, for each time that the job went to a scheduler, whether it was streamed."""
    events = [event for node in cluster.coordinators for event in list_events(node, "job_started")]
    return [e["is_streamed"] for e in sorted(events, key=lambda e: e["time"]) if e["run_id"] == run_id]


def stream_product(cluster, client, shape=SHAPE, interrupt=lambda job: None, is_streamed=True, **options):
    """Run a batch of one, and call `interrupt` after its first rows. Return its last plan."""
    (a, b, expected), plans = draw_inputs(0, *shape), []

    def check_product(product, blocks):
        rows = [next(blocks)]
        assert len(rows[0]) < len(expected) or shape != SHAPE
        interrupt(product.job)
        assert np.array_equal(np.concatenate([*rows, *blocks]), expected)
        status = product.job.get_status()
        assert status.state == ("running" if is_streamed else "succeeded")  # It is not yet durable here.
        assert bool(list_product_chunks(cluster, status.run_id)) != is_streamed
        assert set(list_starts(cluster, status.run_id)) == {is_streamed}
        plans.append(status.plan)

    summary = client.run_batch({"a": a}, {"b": b}, consumer=check_product, deadline_s=TIMEOUT_S, **options)
    assert (summary.succeeded_count, summary.failures) == (1, {})
    assert not list_worker_names(client, "excluded")
    return plans[0]


def test_no_product_touches_a_coordinators_disk(cluster, client):
    assert stream_product(cluster, client).stripe_count > 8


def test_rows_of_several_groups_are_joined(cluster, client):
    """A group has at most 4,096 columns for each column split."""
    assert stream_product(cluster, client, (60, 4, 9000)).splits[2] < 3


def test_transposed_product_is_stored_and_delivered(cluster, client):
    """Only the right factor can be split among slow workers."""
    restart_workers(cluster, macs_per_second=2e7)
    assert stream_product(cluster, client, (1, 2000, 4000), is_streamed=False).transposed


def test_product_whose_rows_exceed_the_shards_memory_is_stored_and_delivered(cluster, client):
    stream_product(cluster, client, (3, 4, 100_000), is_streamed=False)


def test_streamed_table_keeps_its_labels(cluster, client, tmp_path):
    a, b, expected = draw_inputs(0, 20_000, 5, 30)
    features = pd.DataFrame(a, pd.Index([f"P{n:05}" for n in range(len(a))], name="patient"), list("vwxyz"))
    weights = pd.DataFrame(b, list("vwxyz")).add_prefix("risk").iloc[::-1]
    start_count = len(list_events(cluster.coordinators[0], "job_started"))
    assert client.run_batch({"a": features}, {"b": weights}, tmp_path, format="parquet").succeeded_count == 1
    assert {e["is_streamed"] for e in list_events(cluster.coordinators[0], "job_started")[start_count:]} == {
        True
    }
    table = pd.read_parquet(tmp_path / "a__b.parquet").reset_index().set_index("patient")
    assert list(table.index) == list(features.index)
    assert np.array_equal(table[weights.columns], expected)


def test_job_that_fails_in_mid_stream_leaves_no_output(cluster, client, tmp_path):
    a, b, _ = draw_inputs(0, *SHAPE)
    a[:-1] >>= 10  # Only the last row passes result_bits.
    weights = {"fits": b >> 10, "overflows": b}
    summary = client.run_batch({"a": a}, weights, tmp_path, result_bits=28, deadline_s=TIMEOUT_S)
    assert list(summary.failures) == ["a__overflows.npy"]
    assert "does not fit result_bits=28" in summary.failures["a__overflows.npy"]
    assert [path.name for path in tmp_path.iterdir() if "npy" in path.name or "tmp" in path.name] == [
        "a__fits.npy"
    ]
    assert np.array_equal(np.load(tmp_path / "a__fits.npy"), a.astype(int) @ (b >> 10))


def test_slow_consumer_slows_only_its_own_part(cluster, client):
    (a, b, expected), is_blocked, may_continue = draw_inputs(0, *SHAPE), threading.Event(), threading.Event()

    def run_part(index):
        def check_product(product, blocks):
            rows = [next(blocks)]
            if index == 0:
                is_blocked.set()
                assert may_continue.wait(TIMEOUT_S)
                assert product.job.get_status().progress < 1  # The cluster has computed only a window.
            assert np.array_equal(np.concatenate([*rows, *blocks]), expected)

        options = {"consumer": check_product, "part": (index, 2), "name": "slow"}
        return client.run_batch({"a": matrix}, {"b0": b, "b1": b.copy()}, **options).succeeded_count

    matrix = client.upload(a)
    with ThreadPoolExecutor(1) as executor:
        slow_part = executor.submit(run_part, 0)
        try:
            assert is_blocked.wait(TIMEOUT_S)
            assert run_part(1) == 1
            run_job(client, 1, (3000, 40, 100))
        finally:
            may_continue.set()
        assert slow_part.result() == 1


def run_products_of_two_sizes(client, consume_blocks):
    """Either cohort's products alone fill the memory for consumers. The smaller cohort's run first."""
    a, b, expected = draw_inputs(0, 60_000, 40, 100)
    features = {"large": a, "small": a[:7000]}

    def check_product(product, blocks):
        rows = np.concatenate(consume_blocks(f"{product.features}/{product.weights}", blocks))
        assert np.array_equal(rows, expected[: len(features[product.features])])

    weights = {"b0": b, "b1": b.copy()}
    summary = client.run_batch(features, weights, consumer=check_product, deadline_s=TIMEOUT_S)
    assert (summary.succeeded_count, summary.failures) == (4, {})


def test_consumer_calls_that_wait_for_their_turn_finish(client):
    """Each call reads one array before it waits, and the first turn is that of the last product to run."""
    names, turn = ["large/b1", "large/b0", "small/b1", "small/b0"], threading.Condition()

    def consume_in_turn(name, blocks):
        first_rows = next(blocks)
        with turn:
            assert turn.wait_for(lambda: names[0] == name, TIMEOUT_S)
            arrays = [first_rows, *blocks]
            names.pop(0)
            turn.notify_all()
        return arrays

    run_products_of_two_sizes(client, consume_in_turn)


def test_consumer_that_handles_one_product_at_a_time_finishes(client):
    """The call that holds the lock reads a large product, while the small ones are unread."""
    lock, has_large_started = threading.Lock(), threading.Event()

    def consume_under_lock(name, blocks):
        if name.startswith("small"):
            assert has_large_started.wait(TIMEOUT_S)
        with lock:
            has_large_started.set()
            return list(blocks)

    run_products_of_two_sizes(client, consume_under_lock)


def test_blocked_consumers_give_their_memory_to_another_batch(cluster, client):
    (a, b, expected), may_continue, jobs = draw_inputs(0, *SHAPE), threading.Event(), []

    def check_product(product, blocks):
        rows = [next(blocks)]
        jobs.append(product.job)
        assert may_continue.wait(TIMEOUT_S)
        assert np.array_equal(np.concatenate([*rows, *blocks]), expected)

    def run_blocked_batch(_):
        with cluster.connect() as other_client:
            return other_client.run_batch({"a": a}, {"b": b}, consumer=check_product).succeeded_count

    def wait_for_suspensions(_):
        wait_until(lambda: all("not read" in (job.get_status().delay_cause or "") for job in jobs))

    with ThreadPoolExecutor(4) as executor:
        counts = executor.map(run_blocked_batch, range(4))
        try:
            wait_until(lambda: len(jobs) == 4)
            stream_product(cluster, client, interrupt=wait_for_suspensions)
        finally:
            may_continue.set()
        assert list(counts) == [1] * 4


def test_wide_window_reads_the_blocks_of_its_last_cohort_first(cluster, client, monkeypatch):
    """The last job is of a smaller size class, so it runs first, and it fills the memory for consumers."""
    monkeypatch.setattr(batch_plan, "GROUP_BYTES", 1)
    (a, b, expected), (tall_a, tall_b, tall_expected) = (
        draw_inputs(0, 330, 330, 330),
        draw_inputs(1, 80_000, 2, 2),
    )
    features = {f"a{index:02}": a.copy() for index in range(40)} | {"tall": tall_a}
    pairs = [(name, "tall" if name == "tall" else "b") for name in features]

    def check_product(product, blocks):
        assert np.array_equal(
            np.concatenate(list(blocks)), expected if product.weights == "b" else tall_expected
        )

    initial_count = len(client.list_jobs())
    set_profiles(cluster.workers, macs_per_second=1e5)
    with ThreadPoolExecutor(1) as executor:
        options = {"pairs": pairs, "window": len(pairs), "consumer": check_product, "deadline_s": TIMEOUT_S}
        batch = executor.submit(client.run_batch, features, {"b": b, "tall": tall_b}, **options)
        wait_until(lambda: any(job.shape == (80_000, 2) for job in client.list_jobs()[initial_count:]))
        restart_workers(cluster)
        assert (batch.result().succeeded_count, batch.result().failures) == (len(pairs), {})


def test_replan_in_mid_stream_continues_at_the_next_row():
    plans, profiles = [], [WorkerProfile(macs_per_second=1e7)] * 14

    def shrink_fleet(job):
        plans.append(job.get_status().plan)
        for worker in cluster.workers[3:]:
            worker.kill(wait=False)
        set_profiles(cluster.workers[:3])

    with start_cluster(14, 1, profiles, shard_memory_bytes=SMALL_SHARD_MEMORY_BYTES) as cluster:
        plans.append(stream_product(cluster, cluster.connect(), (12_001, 400, 100), shrink_fleet))
    assert plans[0].recovery_threshold > plans[1].recovery_threshold == 3
    assert plans[0].stripe_count != plans[1].stripe_count


def test_jobs_of_an_absent_consumer_are_stored_within_its_result_space(cluster, client, tmp_path):
    """One consumer is killed and runs again. The other is frozen beyond its lease, and then continues."""
    (a, b, expected), names = draw_inputs(0, *SHAPE), ["SIGKILL", "SIGSTOP"]
    for path, values in (("features/a.npy", a), *((f"weights/{n}.npy", b) for n in range(3))):
        (tmp_path / path).parent.mkdir(exist_ok=True)
        np.save(tmp_path / path, values)
    inputs, earlier_ids = [tmp_path / "features", tmp_path / "weights"], {j.id for j in client.list_jobs()}

    def list_statuses():
        return [job.get_status() for job in client.list_jobs() if job.id not in earlier_ids]

    with contextlib.ExitStack() as stack:
        command = [sys.executable, "-c", CONSUMER_SCRIPT, cluster.profile_path, *inputs]
        killed, frozen = (stack.enter_context(subprocess.Popen([*command, tmp_path / n, n])) for n in names)
        stack.callback(frozen.kill)
        assert killed.wait(TIMEOUT_S) == -signal.SIGKILL
        wait_until(lambda: [item.state for item in list_statuses()].count("succeeded") == 2)
        wait_until(lambda: sum("result space" in (item.delay_cause or "") for item in list_statuses()) == 4)
        stored = [item for item in list_statuses() if list_product_chunks(cluster, item.run_id)]
        assert len({item.batch_id for item in stored}) == len(stored) == 2
        assert not list(tmp_path.glob("SIG*/*.npy"))
        frozen.send_signal(signal.SIGCONT)
        summary = client.run_batch(*inputs, tmp_path / "SIGKILL", name="SIGKILL", result_space=1)
        assert (summary.computed_count, summary.uploaded_bytes, frozen.wait(TIMEOUT_S)) == (3, 0, 0)
    outputs = list(tmp_path.glob("SIG*/*.npy"))
    assert len(outputs) == 6 and all(np.array_equal(np.load(path), expected) for path in outputs)
    assert not list_statuses()


@pytest.fixture(scope="module")
def replicated_cluster():
    with start_cluster(6, 1, coordinators=3, shard_memory_bytes=SMALL_SHARD_MEMORY_BYTES) as cluster:
        yield cluster


@pytest.mark.parametrize("kind", ["shard", "scheduler", "coordinator", "etcd"])
@pytest.mark.parametrize("fault", ["killed", "frozen"])
def test_stream_survives_a_fault_of_the_leader(replicated_cluster, kind, fault):
    """A frozen process is not resumed before the last row, so nothing may wait for it."""
    cluster = replicated_cluster
    with cluster.connect() as client, contextlib.ExitStack() as stack:
        leader = find_leader(cluster, client)

        def inject_fault(job):
            if kind == "coordinator":
                stack.callback(leader.start if fault == "killed" else leader.resume)
                leader.kill() if fault == "killed" else leader.pause()
            elif fault == "killed":
                list_children(leader, kind)[0].kill()
            else:
                stack.enter_context(freeze_processes(list_children(leader, kind)))

        exit_count = len(list_events(leader, "shard_exited"))
        stream_product(cluster, client, interrupt=inject_fault)
        # The work of a frozen shard has moved before its main process would restart it.
        assert len(list_events(leader, "shard_exited")) - exit_count == ((kind, fault) == ("shard", "killed"))
    cluster.wait_until_ready()
    assert not any("Traceback" in node.log_path.read_text() for node in cluster.coordinators)


def test_traffic_counters_of_a_stream_survive_a_restart():
    counts = []
    with (
        start_cluster(4, 1, shard_memory_bytes=SMALL_SHARD_MEMORY_BYTES) as cluster,
        cluster.connect() as client,
    ):

        def restart_coordinator(product, blocks):
            list(blocks)
            counts.append(product.job.get_status().accepted_piece_count)
            for node in (*cluster.workers, cluster.coordinators[0]):
                node.kill()
            cluster.coordinators[0].start()
            counts.append(product.job.get_status().accepted_piece_count)

        a, b, _ = draw_inputs(0, *SHAPE)
        client.run_batch({"a": a}, {"b": b}, consumer=restart_coordinator, deadline_s=TIMEOUT_S)
    assert counts[1] >= counts[0]


def test_jobs_finish_while_any_etcd_member_is_frozen(replicated_cluster):
    """Freezing a follower moves no leadership, so one of the turns freezes etcd's leader."""
    with replicated_cluster.connect() as client:
        for seed, node in enumerate(replicated_cluster.coordinators):
            with freeze_processes(list_children(node, "etcd")):
                run_job(client, seed, (600, 300, 100))
            replicated_cluster.wait_until_ready()


@pytest.mark.parametrize("reachable_count", [2, 0])
def test_stream_needs_only_some_of_the_coordinators(replicated_cluster, monkeypatch, reachable_count):
    """Each failed read takes as long as the retry timeout."""
    cluster, copy_part, failed_ids = replicated_cluster, BlockReader.copy_part, []
    ports = {node.config.endpoint.get_data_port(0) for node in cluster.coordinators[reachable_count:]}

    async def read_unless_cut_off(reader, chunk, *region):
        if int(chunk.holders[0].rpartition(":")[2]) in ports:
            failed_ids.append(chunk.id)
            await asyncio.sleep(1)
            raise ConnectionError("the link is down")
        return await copy_part(reader, chunk, *region)

    monkeypatch.setattr(BlockReader, "copy_part", read_unless_cut_off)
    with privmm.Client(cluster.connect().config, retry_timeout_s=1) as client:
        if reachable_count:
            stream_product(cluster, client)
        else:
            with pytest.raises(privmm.ClusterUnavailableError, match="cannot read a block"):
                stream_product(cluster, client)
            for job in client.list_jobs():
                client.delete(job)
    assert failed_ids
