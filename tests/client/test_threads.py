import subprocess
import sys
import threading
from types import SimpleNamespace

import numpy as np
import pytest
import zarr

from privmm.client.threads import ThreadPool
from privmm.config import save_config
from tests.formats.http_server import serve_directory

SCRIPT = """
import sys, threading
import numpy as np
import privmm

def score_cohort():
    threading.main_thread().join()
    with privmm.Client.from_file(sys.argv[1]) as client:
        {statement}

features, weights = np.full((40_000, 8), 0.5), np.ones((8, 8))
threading.Thread(target=score_cohort).start()
"""
STATEMENTS = {
    "multiply": "print(client.multiply(features, weights, as_float=True).sum())",
    "batch": "client.run_batch({'a': features}, {'b': weights}, 'out', as_float=True, format='csv'); "
    "print(np.loadtxt('out/a__b.csv', delimiter=',').sum())",
    "zarr": "print(client.multiply('a.zarr', weights, as_float=True).sum())",
    "url": "print(client.multiply(sys.argv[2] + '/a.npy', weights, as_float=True).sum())",
}


@pytest.mark.parametrize("call", STATEMENTS)
def test_thread_can_score_after_the_main_thread_has_returned(harness, client, tmp_path, call):
    harness.finishes_jobs = True
    save_config(tmp_path / "client.toml", client.config)
    zarr.save_array(tmp_path / "a.zarr", np.full((40_000, 8), 0.5))
    command = [sys.executable, "-c", SCRIPT.format(statement=STATEMENTS[call]), tmp_path / "client.toml"]
    np.save(tmp_path / "a.npy", np.full((40_000, 8), 0.5))
    with serve_directory(tmp_path) as url:
        command.append(url.replace("127.0.0.1", "localhost"))  # A host name is resolved on a thread.
        result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=120)
    assert (result.stdout, result.stderr) == (f"{40_000 * 8 * 4.0}\n", "")


def test_pool_runs_as_many_calls_at_once_as_it_has_threads():
    barrier, is_released = threading.Barrier(4, timeout=60), threading.Event()

    def wait_for_others():
        barrier.wait()
        return is_released.wait(60)

    with ThreadPool(3) as pool:
        assert isinstance(pool.submit(divmod, 1, 0).exception(), ZeroDivisionError)
        futures, queued = [pool.submit(wait_for_others) for _ in range(3)], pool.submit(int)
        barrier.wait()
        pool.shutdown(wait=False, cancel_futures=True)
        is_released.set()
    assert queued.cancelled() and all(future.result(0) for future in futures)
    with pytest.raises(RuntimeError, match="after shutdown"):
        pool.submit(int)


@pytest.mark.filterwarnings("error::pytest.PytestUnhandledThreadExceptionWarning")
def test_shutdown_joins_a_thread_whose_start_was_interrupted(monkeypatch):
    pool, threads, start_thread = ThreadPool(1), [], threading.Thread.start
    has_run = threading.Event()

    class InterruptedThread(threading.Thread):
        def start(self):
            start_thread(self)
            threads.append(self)
            raise KeyboardInterrupt

    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(
            "privmm.client.threads.threading",
            SimpleNamespace(**vars(threading) | {"Thread": InterruptedThread}),
        )
        pool.submit(has_run.set)
    assert has_run.wait(60)
    pool.shutdown()
    assert [thread.is_alive() for thread in threads] == [False]
