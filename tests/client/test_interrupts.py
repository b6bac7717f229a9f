"""A signal ends a blocking call even if it does not interrupt the main thread's system call."""

import signal
import threading
import time

import pytest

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
