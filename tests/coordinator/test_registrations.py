"""A large fleet's arrival neither blocks the scheduler's loop nor makes the shards report it as silent."""

import asyncio
import contextlib
import itertools
import socket
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from privmm.coordinator.scheduler import registrations
from privmm.coordinator.sessions import WorkerAccount
from privmm.coordinator.shard.scheduler_link import SchedulerLink
from privmm.coordinator.silence import HEARTBEAT_INTERVAL_S
from privmm.deploy.credentials.authority import CertificateAuthority
from privmm.protocol import messages
from privmm.protocol.connection import PeerError
from privmm.protocol.identity import Identity
from privmm.protocol.specs import WorkerStatus
from tests.waiting import wait_until_async

REGISTER = messages.Register(WorkerStatus(1 << 30, 0), [])
REPLICA = messages.AccessReplica(b"replica")
EPOCH = 7


def connect_worker(queue, key, account=None):
    session = Mock(key=key, account=account or WorkerAccount(), is_open=True)
    session.identity = Identity("worker", key, 1, "a1")
    session.account.sessions.append(session)
    queue.table.admit_session(session)
    return session


def list_forwarded_messages(links):
    return [call.args[1] for call in links.receive_message.call_args_list]


async def test_messages_that_precede_the_epoch_are_forwarded_in_order():
    queue, links = registrations.RegistrationQueue(), Mock()
    session, standby = connect_worker(queue, "a/0"), connect_worker(queue, "b/0")
    expected = [REPLICA, REGISTER, messages.ShareLost("a-0"), messages.ShareHeld("a-0")]
    for message in expected[:3]:
        queue.receive_message(session, message, None)
    queue.start_epoch(links)
    await wait_until_async(lambda: not queue.queued)
    queue.receive_message(session, expected[3], None)
    assert list_forwarded_messages(links) == expected
    queue.end_epoch()
    assert (session.abort.called, standby.abort.called) == (True, False)


async def test_registrations_of_a_large_fleet_leave_time_for_heartbeats(monkeypatch):
    queue, links, registration_s = registrations.RegistrationQueue(), Mock(), 0.005

    def get_time():
        return registration_s * links.receive_message.call_count

    monkeypatch.setattr(registrations, "time", SimpleNamespace(monotonic=get_time))
    queue.start_epoch(links)
    for index in range(500):
        queue.receive_message(connect_worker(queue, f"{index}/0"), REGISTER, None)
    times_s = [0.0, get_time()]
    while queue.queued:
        await asyncio.sleep(0)
        times_s.append(get_time())
    assert links.receive_message.call_count == 500
    assert max(later - earlier for earlier, later in itertools.pairwise(times_s)) < HEARTBEAT_INTERVAL_S


async def test_first_registration_of_a_credential_wins_over_an_earlier_standby_connection():
    queue, links, account = registrations.RegistrationQueue(), Mock(), WorkerAccount()
    first, second = connect_worker(queue, "a/1", account), connect_worker(queue, "a/2", account)
    queue.start_epoch(links)
    for session in (second, first):
        queue.receive_message(session, REGISTER, None)
    await wait_until_async(lambda: not queue.queued)
    links.receive_message.assert_called_once_with(second, REGISTER)
    assert (first.refuse.called, second.refuse.called) == (True, False)


@pytest.mark.parametrize(("message", "count"), [(REGISTER, 3), (REPLICA, 3), (messages.Release(1), 10_000)])
async def test_standby_scheduler_buffers_a_bounded_number_of_messages(message, count):
    queue = registrations.RegistrationQueue()
    session = connect_worker(queue, "a/0")
    with pytest.raises(PeerError):
        for _ in range(count):
            queue.receive_message(session, message, None)


@pytest.mark.parametrize(
    ("is_listening", "duration_s", "expected"), [(True, 8, 0), (True, 15, EPOCH), (False, 4, EPOCH)]
)
async def test_shard_in_the_accept_queue_reports_silence_later_than_one_that_cannot_connect(
    tmp_path, is_listening, duration_s, expected
):
    CertificateAuthority.create(tmp_path / "authority").issue(tmp_path / "a", "coordinator", "a", ["a"])
    link, loop = (
        SchedulerLink(Mock(credential_directory=tmp_path / "a"), "a/0", Mock()),
        asyncio.get_running_loop(),
    )
    with contextlib.ExitStack() as stack:
        listener = stack.enter_context(socket.socket())
        listener.bind(("127.0.0.1", 0))
        link.set_scheduler(EPOCH, listener.getsockname())
        stack.callback(asyncio.create_task(link.run()).cancel)
        if is_listening:
            listener.listen()
            listener.setblocking(False)
            connected = stack.enter_context((await loop.sock_accept(listener))[0])
            await loop.sock_recv(connected, 1)  # The ClientHello, which gets no answer.
        for _ in range(round(duration_s / HEARTBEAT_INTERVAL_S)):
            link.count_interval()
        assert link.silent_epoch == expected
