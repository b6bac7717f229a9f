"""Long polls for the end of jobs. All waiting threads of a client share them."""

import asyncio
import time
from collections.abc import Callable, Iterable

from privmm.chunks.manifests import Manifest, ManifestWaitReply
from privmm.client.transport import Transport, create_path
from privmm.errors import PrivmmError
from privmm.protocol.api import JobInfo, WaitRequest

POLL_PERIOD_S = 2.0
MAX_POLL_COUNT = 64
MERGE_DELAY_S = 0.01
DELAY_PER_JOB_S = 5e-5
"""Paces polls by their size, so that 10,000 unfinished jobs cost two requests a second."""

Listener = Callable[[str, JobInfo | PrivmmError | None], None]
"""Gets a run ID, and the terminal job, or None if it was deleted, or the error that ended the wait."""


class JobWatcher:
    """A new run is polled at once. Polls expire together, so unfinished runs merge into one poll."""

    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self._listeners: dict[str, set[Listener]] = {}
        self.manifests: dict[str, list[Manifest]] = {}
        """By run ID: a waiting thread's list, which gets the manifest if the poll's reply has it."""
        self._polled: set[str] = set()
        self._new: set[str] = set()
        self._polls: set[asyncio.Task[None]] = set()
        self._subscribed_at = 0.0
        self._merge_timer: asyncio.TimerHandle | None = None

    def subscribe(self, run_ids: Iterable[str], listener: Listener) -> None:
        for run_id in run_ids:
            self._listeners.setdefault(run_id, set()).add(listener)
            self._new.add(run_id)
        self._subscribed_at = time.monotonic()
        self._start_poll(self._new)

    def unsubscribe(self, run_ids: Iterable[str], listener: Listener) -> None:
        for run_id in run_ids:
            listeners = self._listeners.get(run_id, set())
            listeners.discard(listener)
            if not listeners:
                self._listeners.pop(run_id, None)

    def close(self, error: PrivmmError) -> None:
        for run_id in list(self._listeners):
            self._notify(run_id, error)

    def _notify(self, run_id: str, outcome: JobInfo | PrivmmError | None) -> None:
        for listener in self._listeners.pop(run_id, ()):
            listener(run_id, outcome)

    def _start_poll(self, candidates: Iterable[str], timeout_s: float | None = None) -> None:
        if len(self._polls) >= MAX_POLL_COUNT:
            return
        run_ids = {run_id for run_id in candidates if run_id in self._listeners} - self._polled
        self._new = set()
        if run_ids:
            self._polled |= run_ids
            task = asyncio.create_task(self._poll(run_ids, timeout_s))
            self._polls.add(task)
            task.add_done_callback(self._polls.discard)

    def _merge_unpolled(self) -> None:
        self._merge_timer = None
        self._start_poll(self._listeners)

    async def _poll(self, run_ids: set[str], timeout_s: float | None) -> None:
        started_at = time.monotonic()
        wait_s = POLL_PERIOD_S - started_at % POLL_PERIOD_S
        request = WaitRequest(list(run_ids), wait_s)
        listeners = {run_id: set(self._listeners.get(run_id, ())) for run_id in run_ids}
        try:
            reply: ManifestWaitReply = await self._transport.request(
                "POST", create_path("wait"), ManifestWaitReply, request, wait_s=wait_s, timeout_s=timeout_s
            )
        except PrivmmError as error:
            for run_id in run_ids:
                for listener in listeners[run_id] & self._listeners.get(run_id, set()):
                    self.unsubscribe([run_id], listener)
                    listener(run_id, error)
            # Listeners that subscribed during the request get the rest of their own retry timeout.
            self._polled -= run_ids
            self._start_poll(run_ids, self._subscribed_at - started_at)
        else:
            for job in reply.finished:
                if reply.manifest and (manifests := self.manifests.get(job.run_id)) is not None:
                    self._transport.set_coordinators(reply.manifest.coordinators)
                    manifests.append(reply.manifest)
                self._notify(job.run_id, job)
            for run_id in reply.deleted_run_ids:
                self._notify(run_id, None)
            self._polled -= run_ids
        if self._merge_timer is None and len(self._listeners) > len(self._polled & self._listeners.keys()):
            delay_s = MERGE_DELAY_S + DELAY_PER_JOB_S * len(self._listeners)
            self._merge_timer = asyncio.get_running_loop().call_later(delay_s, self._merge_unpolled)
