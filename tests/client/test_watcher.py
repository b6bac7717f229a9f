"""Threads share the polls for the end of jobs, and each still gets its whole retry timeout."""

import asyncio
from unittest.mock import Mock

from privmm.client import watcher
from privmm.errors import ClusterUnavailableError
from tests.waiting import wait_until_async


async def test_later_listener_gets_the_rest_of_its_retry_timeout(monkeypatch):
    clock, requests, outcomes = Mock(return_value=100.0), [], []
    monkeypatch.setattr(watcher, "time", Mock(monotonic=clock))

    def send_request(*_, wait_s, timeout_s=None):
        requests.append((asyncio.Future(), timeout_s))
        return requests[-1][0]

    job_watcher = watcher.JobWatcher(Mock(request=send_request))
    job_watcher.subscribe(["run"], lambda *_: outcomes.append("first"))
    await wait_until_async(lambda: requests)
    clock.return_value += 8
    job_watcher.subscribe(["run"], lambda *_: outcomes.append("second"))
    requests[0][0].set_exception(ClusterUnavailableError("no answer"))
    await wait_until_async(lambda: outcomes)
    assert outcomes == ["first"]
    await wait_until_async(lambda: len(requests) == 2)
    assert requests[1][1] == 8
    requests[1][0].set_exception(ClusterUnavailableError("no answer"))
    await wait_until_async(lambda: outcomes == ["first", "second"])
