"""A signal ends a blocking call even if it does not interrupt the main thread's system call."""

import contextlib
import signal
import threading
import time

import numpy as np
import pytest

from privmm import Client
from privmm.client.threads import ThreadPool
from tests.waiting import wait_until

TIMEOUT_S = 60


class SignalReceived(BaseException):
    pass


@pytest.mark.parametrize("is_batch", [False, True])
def test_signal_to_another_thread_ends_the_wait_for_a_job(harness, client, is_batch):
    is_handled, timeouts = threading.Event(), []

    def raise_interrupt(*arguments):
        is_handled.set()
        raise SignalReceived

    def send_signal():
        [job] = wait_until(client.list_jobs)
        for _ in range(20):  # Meanwhile, the main thread starts its wait.
            job.get_status()
        signal.pthread_kill(threading.get_ident(), signal.SIGUSR2)
        if not is_handled.wait(TIMEOUT_S):
            timeouts.append(TIMEOUT_S)
            job.cancel()

    previous_handler, thread = (
        signal.signal(signal.SIGUSR2, raise_interrupt),
        threading.Thread(target=send_signal),
    )
    thread.start()
    try:
        with pytest.raises(SignalReceived):
            client.run_batch({"a": [[1]]}, {"m": [[1]]}, consumer=print) if is_batch else client.multiply(
                [[1]], [[1]]
            )
    finally:
        thread.join()
        signal.signal(signal.SIGUSR2, previous_handler)
    assert timeouts == []


def test_signal_to_another_thread_ends_the_wait_for_a_pool():
    is_handled, pool = threading.Event(), ThreadPool(1)

    def send_signal():
        time.sleep(0.2)  # Meanwhile, the main thread starts its wait.
        signal.pthread_kill(threading.get_ident(), signal.SIGUSR2)
        return is_handled.wait(TIMEOUT_S)

    previous_handler = signal.signal(signal.SIGUSR2, lambda *_: is_handled.set())
    try:
        future = pool.submit(send_signal)
        pool.shutdown()
    finally:
        signal.signal(signal.SIGUSR2, previous_handler)
    assert future.result()


def test_interrupt_ends_the_scan_for_whole_numbers(client, monkeypatch):
    is_closed, close_client, last_rows = threading.Event(), Client.close, []

    class Cohort:
        shape, dtype = (100_000, 1000), np.dtype(np.float64)

        def __getitem__(self, rows):
            if rows.start > 10_000 and not is_closed.is_set():
                signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR2)
                assert is_closed.wait(TIMEOUT_S)
            last_rows.append(rows.stop)
            return np.ones((rows.stop - rows.start, self.shape[1]))

    def raise_interrupt(*arguments):
        raise SignalReceived

    monkeypatch.setattr(Client, "close", lambda self: is_closed.set() or close_client(self))
    previous_handler = signal.signal(signal.SIGUSR2, raise_interrupt)
    try:
        with pytest.raises(SignalReceived):
            client.run_batch({"a": Cohort()}, {"m": np.ones((1000, 1))}, consumer=print, as_float=True)
    finally:
        signal.signal(signal.SIGUSR2, previous_handler)
    assert max(last_rows) < Cohort.shape[0] / 2


def test_shutdown_after_an_interrupted_shutdown_waits_for_the_threads():
    is_handled, pool = threading.Event(), ThreadPool(1)

    def raise_interrupt(*arguments):
        is_handled.set()
        raise SignalReceived

    def send_signal():
        time.sleep(0.2)  # Meanwhile, the main thread starts its wait.
        signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR2)
        assert is_handled.wait(TIMEOUT_S)
        time.sleep(0.5)

    previous_handler, futures = signal.signal(signal.SIGUSR2, raise_interrupt), []
    try:
        with contextlib.suppress(SignalReceived):
            futures.append(pool.submit(send_signal))
            pool.shutdown()
    finally:
        signal.signal(signal.SIGUSR2, previous_handler)
    pool.shutdown()
    assert is_handled.is_set() and all(future.done() for future in futures)
